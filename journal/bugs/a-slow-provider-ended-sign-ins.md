# A slow provider ended sign-ins

**Found by** an independent tester (a model). A provider that replaces refresh tokens took 10 s to answer, and the sign-in ended for good.

**Cause.** The leader hung up after 8 s, lost the new refresh token, and sent the old one again.

**Fix.** A refresh has two minutes, and only reaching the provider still has 8 s. The leader no longer waits for one pass to end before the next, or one slow answer would have held up everybody's renewals for those minutes. A leader that is lost while it waits still loses the token, which is [a known issue](../../docs/reference/known-issues.md#delays-and-costs).

**Cost.** Sixteen requests that hang together delay other renewals by up to two minutes.

**Test.** `TestASlowRefreshEndsNoSignInAndDelaysNoOther` in `api`.
