# A revoked operator.token could trust an empty disk

**Found by** an independent tester (a model). `operator.token` had been revoked, and every controller knew. One was then started on an empty disk, and took `trust-disk` with that token. It formed a majority with a lagging controller, and an acknowledged job was lost.

**Cause.** `TrustDisk` needs no majority, so its token was checked only against the controller's own state. The first token needs no record, and an empty state holds no revocation. An old disk that had missed a revocation had the same fault with any token.

**Fix.** A controller that is out of touch first shows the token to the others, and refuses if one says that it is revoked. An empty one also needs some controller with a log to accept it. A token from `splay recover-token` cannot be revoked, and skips this.

**Cost.** `trust-disk` takes up to a second longer for each controller while another does not answer.

**No fix is possible** for a revocation that only silent controllers hold. Those that answer hold just what they would if it had never been made, and the last release documents that `operator.token` then restores the majority. To refuse the one is to refuse the other. A revocation is on a majority of disks, so this also takes a disk that was wiped or rolled back. `TestARevocationThatOnlySilentControllersHoldStopsTrust` shows it, and is expected to fail.

**Test.** `TestARevokedFirstTokenTrustsNoEmptyDisk` in `test/e2e`. It fails without the fix.
