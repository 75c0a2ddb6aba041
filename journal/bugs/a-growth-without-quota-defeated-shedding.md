# A growth that waited for quota kept a cut from shedding its Job

**Found by** an independent tester (a model). A sheddable elastic Job ran on 12 mock accelerators, and was grown past Kueue's quota. After a cut to power for 8, all its pods ran on. 0.6.0 has the fault too.

**Cause.** The check evicted the old workload. Kueue finished that, but did not suspend the Job, since a growth waited. The check took an evicted workload's pods for stopped, and never offered them again.

**Fix.** A growth whose old workload is evicted counts the pods that still run, as it does if that has been deleted. They are offered for shedding again, and the growth is evicted, which does stop the Job.

**What it costs.** Such a Job is shed in two steps, and so later than another.

**Test.** `TestAJobWhoseGrowthWaitsForQuotaCanBeShed`.
