# A restore left a gang that had been pulling its image waiting for ever

**How it showed.** An independent tester (a model) took a backup while two nodes pulled, and one finished before the controllers stopped. After the restore both had the image, but the job was `running` with no reason, and began nothing.

**The cause.** A node said once that it had the image. The restored cluster had lost that word, and waited for it.

**The fix.** A node says so every 10 s for as long as its assignment awaits the word, which needs no knowledge of a restore. The job's reason shows the pulls after a restore too.

**The cost.** Such a gang starts up to 10 s late.

**The test.** `TestANodeSaysAgainThatItHasAnImageIfARestoreHasLostItsWord`.
