# A node that was revoked before it checked in

An independent tester (a model) followed the restore's steps quickly, and revoked a node before it had checked in. The backup's jobs then waited until the node was powered off and removed.

That stays, and the manual now says so. The node may be running a later attempt, and the word of a revoked node cannot show that it is not. `TestANodeThatIsRevokedBeforeItChecksInHoldsNoJob` shows the wait, and is expected to fail.

The tester also saw the opposite fault in the source. A second restore took every revoked node for settled, so it let those jobs start. It now keeps the doubt. `TestANodeThatWasRevokedBeforeItCheckedInHoldsJobsThroughAnotherRestore` shows it.
