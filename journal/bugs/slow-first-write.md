# One slow write kept a node at its floor

Found by an independent tester (a model). If opening a card took the guard 130 ms or more, the node stayed at its floor for good, and showed as ready with a full grant.

**Cause.** The guard begins no write that would still block when the floor is due. Once writes looked that slow none began, so nothing timed them again. A node that had been raised could not be lowered either, short of its floor.

**Fix.** After 500 ms of that, the guard writes one card's floor, which is always safe, and takes that write's time if it is shorter. Ignoring the first write alone would have missed a slow spell later on. A node whose writes really are too slow for a lease now goes to its floor, where it used to keep the limits that it had.

**Test.** `TestWritesThatWereSlowForATimeDoNotHoldANodeForGood`.
