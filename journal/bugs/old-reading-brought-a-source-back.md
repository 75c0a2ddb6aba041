# An old reading brought a source back

**How it showed.** An independent tester (a model) found this on real processes. One program read that a source was sound, another then reported it down, and the first sent its reading within the second. The source counted as sound again.

**The cause.** The report was ordered by its stamp, though the reading could be up to a second older than that.

**The fix.** Each controller notes, by its own clock, when it learnt of the last report that had a limit down. A reading counts only if its stamp and its age show that it was taken after that.

**The cost.** A reading that is taken within a round trip of the last report of a loss is not taken, and the next one is.

**The test.** `TestAReadingFromBeforeALimitWentDownLeavesItDown`.
