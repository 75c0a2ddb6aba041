# A workload kept its quota while it waited for a curtailment

**Found by** a developer (a model), who mended [the same fault beside Slurm](slurm-curtailed-job-idles-its-nodes.md).

**How it showed.** Workloads that would have ended in time waited behind it on idle nodes.

**Cause.** Only a workload that was too large was put aside, and a probe by size was not weighed against the curtailments.

**Fix.** It is put aside too. Its probe says whether it may be shed, and is weighed as its claim would be. A probe of a mere size still is not.

**Cost.** Its probe is asked in every call until the curtailment is out of its way.

**Tests.** `TestAWorkloadThatWaitsForACurtailmentGivesUpItsQuota`, which was an expected failure, and `TestAProbeOfAWorkloadIsToldOfACurtailment`.
