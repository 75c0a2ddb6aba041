# A job that waited for tomorrow's curtailment kept its nodes idle

**Found by** an independent tester (a model), on real processes.

**How it showed.** A Slurm job of two days waited at the gate, and a job of one minute was pending behind it on an idle node.

**Cause.** Only a job that was too large was put aside.

**Fix.** One that waits for a curtailment is put aside too. A probe that names its nodes is now weighed against the curtailments, or the job would return at once. It returns every ten minutes, since Slurm may then choose nodes outside the curtailed scope. A Kueue workload still keeps its quota: its probes name no nodes, and do not say whether it may be shed.

**Tests.** `TestAJobThatWaitsForACurtailmentGivesUpItsNodes` and `TestAProbeThatNamesItsNodesIsToldOfACurtailment`. `TestAWorkloadThatWaitsForACurtailmentGivesUpItsQuota` is expected to fail.
