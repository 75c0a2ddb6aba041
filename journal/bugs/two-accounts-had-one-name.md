# Two accounts had one name

**Found by** an independent tester (a model). While ada was signed in, an account with another `sub` and the same `email` signed in, and its job read her secret. A sign-in could also take the name of an issued token, such as `admin`.

**Cause.** Each sign-in stored its subject, and nothing compared it with the name's other sign-ins.

**Fix.** A user's record holds the issuer and subject that own the name, and the applier refuses any other. The upgrade binds each name to its oldest live sign-in. `splay provider free` lets the next account take a name. [The design](../who-owns-a-name.md) has the options.

**Cost.** An operator must free a name when a person moves from an issued token to signing in, and every name after a change of issuer. A name whose sign-ins had all ended before the upgrade has no known subject, and goes to the first account that signs in under it.

**Test.** `TestANameBelongsToWhoeverTookItFirstUntilItIsFreed`, `TestNoSignInTakesTheNameOfAnIssuedToken` and `TestSignInsOfFormat5ComeThroughTheUpgradeAndBindTheirNames` in `state`, and `TestASecondAccountGetsANameOnlyOnceAnOperatorFreesIt` in `api`.
