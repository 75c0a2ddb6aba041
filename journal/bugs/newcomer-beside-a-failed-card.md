# A new node waited for ever beside a failed card

**Found by** a model that read the source, and reproduced on real processes with stand-in cards.

**How it showed.** A node whose floor fitted the cap, but not beside the watts of a card that had failed at a high limit, was listed and never answered. Every later node waited behind it.

**Cause.** The replicated state judges an enrolment by the floors alone. The floor is covered only once a recount has freed its watts, and no recount frees a failed card's.

**Fix.** When such a node asks again, the leader, which hears of those watts, takes it off the list and refuses it. It has had no credential yet, so nothing else knows of it. While any card is out of service, the other controllers pass these repeats to the leader.

Refusing the first try was built, and failed on real processes. A failed card's watts are reported as what it holds beyond its ordered limit, so they show in full only once the recount has lowered that limit.

An independent tester (a model) found that the refused agent exited with 3, so its unit restarted it every second and each try sent the site to its floors. It now exits with 2, which the unit does not restart, so an operator must start it once there is room.

**An enrolled node that went into the shadow** beside such a card waited in the same way. The leader cannot undo that change, since it cannot tell whether the node's limits have been raised, as `splay unlimit` does whatever the answer. So it answers the repeats with the reason and changes nothing. An agent whose cards are still at their floor then enrols again in its old mode, which frees the watts, and exits with 2. A node that has been unlimited goes on asking, since it may draw its peak. So does an agent of c5e4e74.

**Tests.** `TestANodeThatDoesNotFitBesideAFailedAcceleratorIsRefused` and `TestANodeThatEntersTheShadowBesideFailedAcceleratorsIsAnswered`.
