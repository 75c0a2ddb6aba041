# A node that was revoked before it checked in

An independent tester (a model) followed the restore's steps quickly, and revoked a node before it had checked in. The backup's jobs then waited until the node was powered off and removed.

A revoked node gets no answer and may call no API, so it could neither learn of the restore nor say that its tasks had ended. At first that was left, on the ground that its word is worth nothing. But a node that lies can run a job whatever the controllers do, and whoever has its key could have checked in just before the revocation. So its word on this one point gives nobody a new power.

A restored controller now disowns such a node when it hails, as it does a forgotten one. The node stops all its tasks, and its next hail after their last process has ended settles it. `TestANodeThatIsRevokedBeforeItChecksInHoldsNoJob` and `TestAJobOfABackupWaitsOnlyForTheTaskOfADisownedNode` show the fix.

Nothing else in its record changes, since a revoked key could then reserve every spare watt. Its peak is reserved instead, [like that of any node which has not reported](unreported-node-after-a-restore.md).

The tester also saw the opposite fault in the source. A second restore took every revoked node for settled, so it let those jobs start. It now keeps the doubt. `TestANodeThatWasRevokedBeforeItCheckedInHoldsJobsThroughAnotherRestore` shows it.
