# A restore brought back a removed group

**Found by** an independent tester (a model). A group lost its role after the backup. After the restore, a member signed in as an operator, confirmed the cap and released the queue.

**Cause.** Only the backup's own tokens were kept from ending the holds, and the backup's provider issues new ones. No advice named the provider.

**Fix.** No sign-in can end a hold, issue a token, set the provider or free a name until the queue is released.

That first fix only told the operator to check the provider, so the group had its other rights until then, and all of them once the queue was released. A restore now suspends sign-in until the provider is set again. To end the suspension with the holds would have brought the group back for any operator who skipped the check. To drop the description would have lost the only copy that some sites have.

**Cost.** Nobody signs in after a restore until an operator runs `splay provider set`. An operator who usually signs in needs `operator.token` or `splay recover-token` for a restore, which the manual already asked for.

**Tests.** `TestNoSignInEndsTheHoldsOfARestore` and `TestAGroupThatWasRemovedSinceTheBackupHasNoRightsAfterARestore` in `state`.
