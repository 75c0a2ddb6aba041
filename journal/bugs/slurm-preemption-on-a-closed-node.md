# An urgent job could not preempt on a closed node

An independent tester (a model) had a preemptible job take all the processors of a closed node. An urgent job that the cap could power waited for it to end.

**Cause.** The hold opened only nodes that could take a job as they were, and so never a full one.

**Fix.** A full node is opened too, if Slurm is set up to preempt.

**Cost.** The hold does not know which jobs may preempt, so on such a site some openings are in vain. It runs one more `scontrol` a second while a job has its turn.

**Test.** `TestAFullNodeIsOpenedOnlyIfSlurmPreempts`.
