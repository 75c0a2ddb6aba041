# A new leader called the last minute's swing 0 W

**Who found it.** An independent tester (a model), in three records of three.

**How it showed.** For up to a second after an election, a strict read gave a swing of 0 W as a whole figure, where it had been 44 kW.

**Cause.** The mark that a swing may have been more was set only once the leader had a sample of its own, and that waits until the feeders' counts of nodes add up.

**Fix.** A leader with no sample sets the mark. Showing the last leader's minute meanwhile was set aside, since nothing yet dates it. The peak draw is still 0 in that second, beside the mark.

**Test.** `TestALeaderWithNoSampleYetDoesNotCallItsSwingWhole`.
