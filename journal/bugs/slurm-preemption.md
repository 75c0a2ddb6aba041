# The hold stopped Slurm's preemption

An independent tester (a model) found that an urgent job on a full site waited for licences, under a cap that powered every accelerator.

**Cause.** Slurm 22.05 does not preempt for licences, and the manual had said to make as many as there are accelerators.

**Fix.** The manual now asks for a million. On other sites the first job in each partition's line is excused its licences while the caps power all. Taking them from running jobs would let a requeued one start unheld.

**Tests.** `TestAJobThatMayPreemptIsExcusedItsLicencesWhileTheCapsPowerAll`.

**Later.** An independent tester (a model) found that an array with a step never preempted, since `scontrol` refuses the name `3_[1-99:2]` that `squeue` prints. Only an array's first task is now excused, which Slurm then lists by itself. `TestOneTaskOfAnArrayIsExcused` shows it.

**Later.** An independent tester (a model) found that the excused task never got its licences back, and started over the budget after a cut. `squeue` folds a task that waits into its array's row, which hid the debt. The hold now reads debts with `--array`, at the cost of one row for each task. The same test now has a `squeue` that folds.
