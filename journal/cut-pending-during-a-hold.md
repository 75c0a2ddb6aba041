# A cut stays pending during a restore's hold

**Found by** a developer (a model), on real processes with stand-in cards. The bug is open.

**How it showed.** Six cards were stuck high at a restore. `splay cap set` to a cap with room for them exited with 3, and the cap came into force only after `splay cap confirm`.

**Cause.** During the hold every share is 0, and a recount that lowers a feeder's charge [waits until what its nodes overdraw fits the share](failed-card-watts.md). It shows if the node is served before the restored cluster's first recount ends.

**Why it is open.** The error is on the cap's safe side, and the next step of the restore ends it. A primary that ended its recount whenever its own overdraw fitted the cap could put a cap in force that two feeders pass together. Letting a share cover the stuck watts during the hold changes a rule of the applier. Neither was built.

**Test.** `TestACutDuringAHoldComesIntoForceBesideFailedAccelerators`, which is expected to fail.
