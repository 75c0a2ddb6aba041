# A restore brought back a removed group

**Found by** an independent tester (a model). A group lost its role after the backup. After the restore, a member signed in as an operator, confirmed the cap and released the queue.

**Cause.** Only the backup's own tokens were kept from ending the holds, and the backup's provider issues new ones. No advice named the provider.

**Fix.** No sign-in can end a hold, issue a token, set the provider or free a name until the queue is released. The restore and the manual tell the operator to check the provider. The backup cannot know of the later change, so until that check the group has its other rights, as a revoked token of the backup has.

**Cost.** An operator who usually signs in needs `operator.token` or `splay recover-token` for a restore, which the manual already asked for.

**Test.** `TestNoSignInEndsTheHoldsOfARestore` in `state`.
