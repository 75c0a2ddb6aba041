# A job that named no accelerators got no time back

An independent tester (a model) ran a job with `--exclusive` through an outage of the controllers. Its neighbour's time limit rose, and its own did not. `--ntasks-per-gpu` did the same.

**Cause.** The hold looked for accelerators only in what a job had asked for by name.

**Fix.** A job also counts if it has splay's licence, or if `tres-alloc` shows accelerators. That field alone would not do, since Slurm fills it in only for resources in `AccountingStorageTRES`. The fix costs nothing. A job that names no accelerators, has no licence and is not accounted for is still missed.

**Test.** `TestJobsThatNameNoAcceleratorsGetTheirTimeBackToo`.
