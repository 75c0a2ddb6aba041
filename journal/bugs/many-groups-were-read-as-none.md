# Many groups were read as none

**Found by** an independent tester (a model). A provider sent `_claim_names` in place of the groups, as Entra ID does beyond 200, and splay said that the claim lists 0 groups.

**Cause.** The reference was ignored.

**Fix.** The refusal gives the true cause and the way out. splay does not follow the reference, since that would send the person's access token to whichever host it names.

**Cost.** The person still cannot sign in until the provider lists fewer groups.

**Test.** `TestAnAddressIsRefusedWhereverTheProviderDoubtsIt` in `api`.
