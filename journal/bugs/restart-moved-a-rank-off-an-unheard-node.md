# A restart moved a rank off a node that the new leader had yet to hear

**Found by** an independent tester (a model), once, in [a record of real processes](../the-record-at-496e398e.md#repeated-after-the-last-fix).

Just after an outage of the controllers, a gang restarted with one rank on another node, though its own was sound.

**Cause.** A new leader begins to place jobs after 200 ms, and the admitter knew only whether a node was heard. One that had yet to call looked like one that was dead.

**Fix.** A job that holds its room waits until the leader has been told of each of its nodes, as heard or as silent, or for 10 s at most. It does not wait for the node that lost it.

**Cost.** A gang that has lost several nodes restarts up to 2 s later if an election has just been held.

**Test.** `TestANewLeaderMovesNoRankOffANodeThatItHasYetToHear`.
