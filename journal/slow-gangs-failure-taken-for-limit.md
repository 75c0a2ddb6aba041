# After a slow start, a gang's failure is taken for its time limit

This bug is open.

**Found by** an independent tester (a model), on real processes. It is the cost of [dating a failure by both counts of the limit](gang-limit-taken-for-failure.md).

**How it showed.** Slow disks held a gang's commands up for 12 s. One rank exited with code 3 at 10 s of a 20 s limit, while its agent was down until after the limit. The job failed for time, with its retry unused.

**Cause.** `failedFirst` counts the limit from the earlier of `CountedFrom` and `RunningFrom`, to leave out time that the controllers skipped. `RunningFrom` does not move when a claim is repeated, so the wait before the first command is counted as running time.

**Why it is open.** No fix was built; two were weighed by reading. Counting from the oldest claim that stands is unsafe, since a node drops its claim when its task is released, and a late rank's claim would then make a failure at the limit seem early. Keeping the wait apart from the skipped time in `Job.Skipped` should work, but it needs a new stored field and a new rule of the applier, and there was no time to have those tested.

**Test.** `TestAGangsFailureStandsAfterASlowStart`, which is expected to fail.
