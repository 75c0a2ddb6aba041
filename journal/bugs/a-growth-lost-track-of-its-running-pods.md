# A growth lost track of the pods that its Job had

**Found by** an independent tester (a model), in two ways. With the queue drained while a growth waited, a cut left 16 accelerators on power for 9, and nothing was shed in 60 s. With Kueue set to delete finished workloads at once, a growth from 8 to 12 waited under power for 17, and so did every later Job.

**Cause.** The check knew of the running pods only through the old, finished workload, and only while the growth held quota. Without quota it called the gang ended, so the cut counted those watts as leaving. Without the old workload it claimed 12 from nothing, beside 8 that it took for leftovers.

**Fix.** A growth that has never been evicted always stands for its Job's running pods. Their number is the old workload's, or else that of the pods themselves. It is the pods' number whenever the growth has no quota, since Kueue then replaces none, and watts would stay reserved for a Job that has dwindled to nothing. Kueue heeds no check on a workload without quota, so to shed such a Job the check writes the eviction itself.

**What it costs.** Nothing that was measured.

**Tests.** `TestAJobWhoseGrowthHasLostItsQuotaRunsOnAndCanBeShed`, `TestAGrowthWaitsForItsWattsWhateverBecameOfItsJob`.
