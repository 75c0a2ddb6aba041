# A job is sized by the largest node, though that is busy

A developer (a model) noted this gap in [the fix for unequal nodes](slurm-unequal-nodes.md). On nodes of 64, 16, 16 and 16 processors, 40 of the first were in use. A job of 32 tasks with `--gres=gpu:8` then ran on two nodes, with 8 licences for 16 accelerators. A partition's `DefMemPerCPU` has the same effect on an empty site. The bug is open.

**Cause.** The plugin runs once, at submission, and Slurm chooses the nodes later. It takes a job's licences as a fixed number, whichever nodes it chooses.

**Tried.** The plugin was made to set the job's most nodes to the number that it had counted, on a real Slurm. The job then had enough licences, but it waited for the large node beside three idle ones, under a cap that powered them all. In partitions with `DefMemPerCPU=5` or `MaxCPUsPerNode=16`, `sbatch` refused a job that Slurm otherwise takes. That is worse than a slow job, so it was undone.

**Set aside.** The most that such a job may get is a node for each task. With that many licences it would never start under a cap that binds.

**Test.** `TestSlurmsJobThatIsSpreadOverSmallNodesHasTheirLicences`, which is expected to fail.
