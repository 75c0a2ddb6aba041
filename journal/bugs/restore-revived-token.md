# A restore revived a revoked token

**Found by** an independent tester (a model), on real processes.

**How it showed.** An operator's token was revoked after a backup. After the restore it raised the cap and ended both holds.

**The cause.** Nothing that survives a restore can know of the revocation, so no full fix is possible.

**The fix** narrows the harm. Until the queue is released, no token from the backup can confirm the cap, release the queue or issue a token. So whoever holds `operator.token` or the cluster's key always gets the chance to revoke it again before anything runs. It can still read, and order a cap, which the one who confirms must then name exactly.

**The cost.** A restore procedure that uses a named operator's token must change to `operator.token` or `splay recover-token`.

**The test** is `TestATokenFromABackupEndsNoHold`.
