# `splay logs --follow` spliced two attempts across a restore

**How it showed.** An independent tester (a model) followed an attempt that had begun after the backup, while the cluster was restored. "attempt 1" was followed by "13001", the tail of "attempt 6613001", and the command exited with 0.

**The cause.** The restored cluster passes over the attempts that it cannot know of, and answered with the next one, from the offset that the follower had reached in the last.

**The fix.** The controller starts from the beginning whenever it answers with another attempt than was asked for, so every client gets the whole. The command line also says that the rest of the old attempt is left out.

**The cost.** None.

**The test.** `TestAFollowerOfALogGetsTheWholeOfTheAttemptAfterARestore`.
