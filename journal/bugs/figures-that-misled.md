# A job's and the site's figures misled

**Found by** an independent tester (a model). A job with a period of 3.5 s showed a third of its draw. Drained accelerators counted as free, a cap that was only ordered showed as in force or not at all, and a new leader called sound nodes silent.

**Cause.** A report covers the time since the one before, which may be one phase. The count of free accelerators looked only at tasks. The dashboard read one of the two caps. The reason did not wait for the new leader's roll call.

**Fix.** The leader averages the reports over a whole cycle, so the figure may be a cycle old. Free accelerators leave out bad ones and those of nodes that are out of use, at the cost of a walk over the nodes, and a waiting job's reason names a drained node. The dashboard shows both caps, and no node is called silent during the roll call.

**Test.** `TestAJobsDrawIsThatOfAWholeCycle` and `TestANewLeaderCallsNoSoundNodeSilent` in `sim`, `TestDrainedAcceleratorsAreNotFree` in `api`, and `TestACapThatIsOnlyOrderedIsShownAsSuch` in `dashboard`.
