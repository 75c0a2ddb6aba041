# A Slurm job waited for the licences of nodes that it could not use

**Found by** an independent tester (a model), as a regression from [counting a partition's limits](slurm-partition-spread-a-job.md). A job of eight processors for one task listed two partitions, of which one had `MaxCPUsPerNode=4`. It got the licences of every node there, and waited for good on an idle site. So did a job with `--spread-job` that excluded half of the nodes.

**Cause.** A node that could hold no task under the limit was still taken, and since it added no processors, so were all the others. The spread was bounded only by the partition's size.

**Fix.** Such a node is passed over, and the spread is bounded by the nodes that the job can use. The spread now also counts the tasks that the job names, because one with `--overcommit` had started on four nodes with the licences of one.

**Cost.** None is known.

**Test.** The last three cases of `TestSlurmsJobIsSizedByItsPartitionsLimitsAndItsSpread`, which needs a real Slurm.
