# A restart forgets that failed cards are at their floors

**Found by** an independent tester (a model), on real processes. The bug is open.

**How it showed.** Idle cards fell off the bus at their floors under a tight cap. After the agent restarted, a job for the sound cards stayed queued.

**Cause.** A new guard cannot read a lost card's limit, and charges the highest that it may have. Nothing on disk says where the last guard left it.

**Why no safe fix exists.** Take two histories. In one the agent is stopped and started. In the other it is stopped, the operator reloads the driver or resets the card, which puts its limit back to the default, and the card fails again before the agent starts. The node's disk, its boot id and the card's answers are the same in both, and the limit is 229 W in one and 700 W in the other. So any record that frees the watts in the first counts the card too low in the second, which is the usual way to try to cure such a card. The sound cards cannot tell the two apart either: one card can be reset alone, and `splay floor` may have run since a reload. A running guard is better placed, because it holds the device open and sees any answer that a reset brings back.

The second history was run on real processes with stand-in cards. Today's count keeps the limits under a cap of 6,600 W. Counting the four cards at their floors would free about 2 kW that they may draw.

**Test.** `TestACardThatFailedAtItsFloorIsReportedSoAfterARestart`, which is expected to fail. It gives the agent the status that a new guard sends, so a fix in the guard must replace it.
