# The log of a job that ended on a stalled disk was short, with no note

**Found by** an independent tester (a model), just after [ends on a stalled disk](stalled-disk-under-a-running-task.md) came to be reported. The job was `done`, and `splay logs` gave only the output from before the stall, and exited with 0.

**The cause.** The agent knew the log's length from the offered result, and forgot it once the controllers had the end. The result was not on the disk yet. The first test missed this, since its task stayed assigned.

**The fix.** The agent remembers the length for as long as the task's directory lasts. The log then says how much is missing, and is whole again after the thaw. That also covers a disk that refuses the result.

**The test** is `TestADiskThatStallsUnderATaskNeitherHoldsNorMisdatesItsEnd`, which now reads the log after the task is taken away.
