# A job that named no accelerators got no time back

An independent tester (a model) ran a job with `--exclusive` through an outage of the controllers. Its neighbour's time limit rose, and its own did not. `--ntasks-per-gpu` did the same.

**Cause.** The hold looked for accelerators only in what a job had asked for by name.

**Fix.** A job also counts if it has splay's licence, or if `tres-alloc` shows accelerators. That field alone would not do, since Slurm fills it in only for resources in `AccountingStorageTRES`. The fix costs nothing. A job that names no accelerators, has no licence and is not accounted for is still missed.

**Test.** `TestJobsThatNameNoAcceleratorsGetTheirTimeBackToo`.

**Later.** That last job is found too. `squeue` shows `OverSubscribe` as `NO` for a job that has its nodes whole, and any accelerators that are in use on such a node are that job's. It costs a second `squeue` every 10 s while nodes are at their floors. `TestAnExclusiveJobWithNoLicenceGetsItsTimeBack` shows it. On a real Slurm with no plugin, such a job got its minute, and jobs of processors alone did not.
