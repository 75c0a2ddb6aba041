# An unverified address signed in

**Found by** an independent tester (a model). The provider gave `email` in the ID token and `email_verified` only in UserInfo. A second account claimed ada's address, signed in as her, and its job read her secret.

**Cause.** UserInfo was asked only for a missing name or missing groups, and an absent claim passed.

**Fix.** UserInfo is also asked when the ID token does not say whether the address is verified. The address is refused if either source doubts it, or if only another address is called verified. Merging the two sets of claims, as before, would have let one address's flag vouch for the other.

**Cost.** One more request at each sign-in and renewal, for a provider that leaves the claim out of its ID tokens.

**Test.** `TestAnAddressIsRefusedWhereverTheProviderDoubtsIt` in `api`.
