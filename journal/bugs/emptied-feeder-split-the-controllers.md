# Controllers could disagree on a node for a feeder that had been emptied

**Found by** a model, while it made [the table of bounds](../one-table-of-bounds.md). The old check of a rise skipped a feeder's cap if the feeder had no sums, and no row of the table had a reason to.

**Cause.** The list of the feeders' sums is derived, and only ever grows. A controller that had read a snapshot had sums only up to the last feeder with a node, and one that had run all along also had those of later feeders that had been emptied. Take a node with a failed accelerator that enrols on such a feeder, whose cap has room for its floor but not for that accelerator. One controller refused it and the other enrolled it, so their states differed from then on. A reservation on such a feeder goes by the same list.

**Fix.** A snapshot of format 5 has the list's length, if its last feeder has no node. The upgrade to format 5 gives every controller the same length. No command's rule changes, so every log replays as before. A cluster that is still at format 4 has the bug, as 0.5.0 does.

**Tests.** `TestAControllerThatReadsASnapshotJudgesAnEmptiedFeederAsTheOthersDo` and `TestControllersThatDisagreeOnAnEmptiedFeederAgreeOnceUpgraded`.
