# A home was judged late on a crowded machine

**Found by** an independent tester (a model), who repeated `TestOfTwoTasksWithSmallFilesOnlyTheOneThatFillsTheirHomeIsKilled` beside 40 other tests on three processors. In 3 runs of 6, the filler wrote all its 200,000 files in 13 s and ended unharmed.

**Cause.** A supervisor rests for ten times as long as its last walk of the home took by the clock, and a crowded machine stretches the walk. This is read from the code; the walks were not timed.

**Fix.** A watch now ends as soon as the task has been seen with enough files to answer for. That left 1 run of 6, since the rest before the first watch is as long as ever. No bound on that delay is promised, so the test's filler now goes on until it is killed.
