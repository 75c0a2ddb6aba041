# Rights outlasted a change of the provider

**Found by** independent testers (models), in four ways.

- After `splay provider off` and `splay provider set`, an operator's sign-in survived in 45 tries of 60, and made permanent tokens.
- With the provider down, a member of a removed group of operators stayed an operator until her token expired.
- After `ttl` was cut from 80 s to 4 s, a deleted account kept its rights for 74 to 77 s. With no change it lost them within 20 s.
- After `max_age` was cut from a week to 8 s, a sign-in was still renewed at 30 s.

**Cause.** The command only replaced the description. The leader's loop applied it later, if it happened to see the change and the provider answered.

**Fix.** From format 6 the applier brings every sign-in into line in the same step, from the groups that each stores. An answer of the provider that was judged by an earlier description keeps only its refresh token. See [the design](../who-owns-a-name.md#withdrawing-a-right).

**Cost.** The command walks all sign-ins. Each change by a signed-in person costs one more round of Raft, so that no follower admits it by an old role. Until the last controller is upgraded, a removed group and a shorter `max_age` behave as in 0.6.0.

**Test.** `TestNoSignInHasMoreThanThePresentDescriptionGives`, `TestAChangeOfTheProviderTakesEffectWithItsCommand` and `TestAShorterLifeShortensTheSignInsThatThereAre` in `state`, and `TestAWithdrawnRightEndsAtEveryControllerThoughTheProviderIsDown` in `api`. `TestEachWayToEndASignInIsForGood` had asserted that an earlier sign-in outlives a shorter `max_age`, and now asserts that it ends.
