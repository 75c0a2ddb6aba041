# A partition's limits spread a Slurm job beyond its licences

**Found by** an independent tester (a model), on a real Slurm with equal, idle nodes. A job with `--gres=gpu:4` and 4 licences started on 8 to 16 accelerators, and so ran under the least level. The cap held.

**Cause.** `job_submit.lua` counted the nodes of a job that gives no number of them without its partition's `MinNodes` and `MaxCPUsPerNode`, and without `--spread-job`.

**Fix.** It counts all three.

**Cost.** A job with `--spread-job` waits for the licences of a node for each task, though Slurm uses fewer when some are busy. With `--nodes` it waits for just those.

**Test.** `TestSlurmsJobIsSizedByItsPartitionsLimitsAndItsSpread`.
