# Cards that failed at their floors stopped the queue

**Found by** an independent tester (a model), in a check of the fix that keeps admission off the watts of failed cards. The cards of an idle, drained node fell off the bus, and the node was switched off. Under a tight cap a job of one card then waited for good on the sound node, with 2 kW that nobody held.

**Cause.** Every card that was out of service counted at its peak, whatever its limit.

**Fix.** A node now reports which of those cards it knows to be at the floor: the floor is ordered, the guard has taken that order, the card is not stuck above it, and it has not overdrawn. No watts are kept for such a card while no task holds it. The node says this only after the fact, so a card that fails under a job is still counted from the start, which the leases' own figure could not ensure.

**Cost.** One optional field in a node's record, which waits for format 2, and at times a second enrolment after a card fails. The guard gives only the sum of the stuck watts, so while one of a node's cards is stuck high, all that it cannot reach count at their peaks.

**Still open.** A card that failed above its floor counts until it is reset or its node is removed, even if the node is off. No fix is possible without the operator's word, which `splay nodes remove` is: a node that is off and one that is cut off send the same nothing, and the second still draws. Even a fenced node may have been powered on again, with the card at its default limit. The job's reason names such cards. `TestFailedAcceleratorsOfANodeThatIsSwitchedOffHoldNoJobBack` is expected to fail.

**Tests.** `TestOnlyACardThatIsKnownToBeAtItsFloorIsReportedSo` in `agentd`, and `TestNoWattsAreKeptForIdleAcceleratorsThatFailedAtTheirFloors` in `state`.
