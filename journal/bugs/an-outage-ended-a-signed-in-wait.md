# An outage ended a signed-in wait

**Found by** an independent tester (a model). The controller was down for longer than the token had left. `splay wait` exited with 1 while the job ran, and the token worked 3 s later.

**Cause.** An expired sign-in was refused for good, though the leader was about to renew it.

**Fix.** While a sign-in can still be renewed, its refusal is `unavailable`. That covers an outage of the provider too.

**Cost.** While the provider is down, a command with an expired token fails only after its timeout, of 15 s by default.

**Test.** `TestACallOutlastsTheExpiryOfASignInThatIsThenRenewed` in `api`.
