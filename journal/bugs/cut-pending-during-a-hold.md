# A cut stayed pending during a restore's hold

**Found by** a developer (a model), on real processes with stand-in cards.

**How it showed.** Six cards were stuck high at a restore. `splay cap set` to a cap with room for them exited with 3, and the cap came into force only after `splay cap confirm`.

**Cause.** During the hold every share is 0, and a recount that lowers a feeder's charge [waits until what its nodes overdraw fits the share](failed-card-watts.md). It showed if the node was served before the restored cluster's first recount ended. If it was served later, the charge was already 0, and a cut with no room for the stuck watts was said to be in force.

**Fix.** Such a recount ends with a step of its own, `Keep`, which mints nothing and sets the charge to what the nodes overdraw. The Book then decides as always whether a cap is in force. The leader counts again when more watts are stuck than are charged, when the hold ends, or when a cut or a floor waits for watts that are no longer stuck.

| option | verdict |
|---|---|
| End the recount when the feeder's own overdraw fits the cap | Two feeders could pass the cap together, and a second, deeper cut would be in force at once. |
| Let a share cover the stuck watts | A share can be leased, which the hold forbids. |
| Keep them in the charge | Chosen. |

**Cost.** The log has a new step. The applier refuses it before format 2, as earlier releases do, so during an upgrade the cut still waits for the confirmation, or [is said to be in force too soon](cut-with-no-room-for-failed-cards.md).

**Tests.** `TestACutDuringAHoldComesIntoForceBesideFailedAccelerators`, `TestACutDuringAHoldWaitsForRoomForFailedAccelerators` and `TestARecountKeepsStuckWattsOnlyFromFormat2`.
