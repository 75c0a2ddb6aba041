# A reserved peak was freed before the node's failed cards were charged

**Found by** an independent tester (a model), on real processes. It was a regression from reserving peaks after a restore.

**How it showed.** A node with six cards stuck at a high limit was enrolled again after a restore. Another feeder got its watts at once, and the limits allowed 15,770 W under a cap of 14,000 W for over a second.

**Cause.** The enrolment ends the reservation, but failed cards are charged through leases, which come later. The other feeder then kept the watts until the next reshare.

**Fix.** For 5 s after a feeder's floors fall, the leader counts the freed watts as if failed cards there held them. Watts that are known to be stuck elsewhere come first.

**Cost.** Watts from a node that is removed or leaves the shadow reach other feeders 5 s later. Nothing stored changes.

**What was left.** A node that reported and was then not served for 5 s was undercounted, and a new leader did not know of the wait. [A later fix](silent-nodes-failed-cards.md) ended both.

**Tests.** `TestWattsThatLeaveAFeedersFloorsWaitForItsFailedAccelerators`.
