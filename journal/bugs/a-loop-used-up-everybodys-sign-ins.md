# A loop used up everybody's sign-ins

**Found by** reviewers (models), in the code and in [the journal](../sign-in.md), which had admitted it.

**Cause.** All callers with no token shared 100 calls a second, and the rest were refused. So nearly every turn went to whoever asked most often.

**Fix.** Such calls wait. The sources take turns, and one source's calls go in the order of arrival. A limit for each address alone was rejected, since people and a looping script often share a login node.

**Cost.** A script with 100 calls under way delays each call from its own machine by a second, and other machines' by 10 ms.

**Test.** `TestCallersThatLoopCrowdNobodyOutOfSigningIn` in `api`.
