# A silent node's failed cards were charged to nobody

**Found by** a developer (a model), as the general case of [a peak that was freed too soon](peak-freed-before-failed-cards.md). It needs no restore.

**How it showed.** On real processes with stand-in cards, six cards of one node fell off the bus at a high limit, and its agent was then frozen. The limits allowed 15,770 W under a cap of 14,000 W for as long as the node was silent, with the nodes on one feeder or on two.

**Cause.** A node reports what its failed cards cost with each renewal, and only the nodes that were being served were summed. The next recount minted a silent node's watts anew.

**Fix.** Each controller tells its Host what every node's failed cards may cost, from the replicated record. The leader leaves those watts out of all shares while the node has been in no roll for 600 ms, which is sooner than a recount can end without it. A recount that is under way with a higher share starts over. A new leader keeps the shares that it finds for its first 600 ms, since it has heard of no node yet. Nothing stored or sent changes, so it works under primaries of any release.

| option | verdict |
|---|---|
| Keep a restore's margin until the node has been served | It needs a new entry in the log, and a node that falls silent a moment later is undercounted as before. |
| Have the primary keep the watts in its pool | The figure would have to reach the allocators, and a revoked node is unknown to them. |
| Leave them out of the shares | Chosen. |

**Cost.** Such cards count at their peaks, so [a node that was switched off](idle-failed-cards-stopped-the-queue.md) slows running jobs under a tight cap until it is removed. A lost roll lowers the shares for a few seconds, and a cut that comes with an election waits up to 600 ms more. Both happen only while a card is stuck above its floor. A cut still takes a silent node's limits on trust, as `splay cap set` says.

**What is left.** The record names a card [a second after it fails](start-beside-failed-cards.md), so [the last renewal counts too](fault-in-a-last-renewal.md).

**Tests.** `TestNobodyGetsTheWattsOfASilentNodesFailedAccelerators` and `TestANewLeaderTakesNoWattsForAFailedNodeThatIsServed` in `allocator`, `TestEveryHostIsToldWhatANodesFailedAcceleratorsMayCost` in `controller`, and `TestANodeThatReportsAndFallsSilentKeepsItsPeak` in `lease`. The last used to give the steward no word of the failed cards, and now gives it what the leader does.
