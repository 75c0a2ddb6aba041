# An operator's own token could not end the wait of an empty disk

**Found by** an independent tester (a model). Of three controllers one was dead, one had restarted and one had started empty. `splay controllers trust-disk 1` with a token from `splay tokens create` exited with 0, and no majority returned.

**Cause.** Such a token counts only while the replicated state lists it, and an empty disk lists nothing. So the empty controller refused the probe that asks whom it waits for, and the command took that for nobody waiting. It would have refused the trust too.

**Fix.** A controller that has the token on record passes on probes and `TrustDisk` with a copy of the token that it has signed as seconded. A controller that has not caught up since it started, and lacks the record, takes that word for those two calls and no others. One that has caught up goes by its own record, so an old disk cannot revive a token that a restore has forgotten.

If no controller that is up has the record, as when the token was among the last entries, nobody can check it. The refusal now says so and names the tokens that work. The command also no longer reports success when it could not list the controllers.

**What was not done.** Letting an empty disk take any token with a good signature would let a revoked operator trust it. Passing the token on as one that needs no record would have worked at controllers that know better.

**Cost.** One optional claim in tokens between controllers. An earlier release ignores it, and refuses as before.

**Later.** The seconding of `TrustDisk` was undone: see [seconded-token-was-revoked.md](seconded-token-was-revoked.md).

**Tests.** `TestAnOperatorsOwnTokenTrustsNoEmptyDiskAndIsToldWhichDoes` in `test/e2e`, and `TestAControllerThatHasCaughtUpTakesNoOthersWordForAToken` in `api`.
