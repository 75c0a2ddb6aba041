# Forbidden ballast burnt on after a seal

**Found by** an independent tester (a model), in the record of real processes. On a sealed site, ballast still burnt two minutes after `splay swing ballast off`.

**Cause.** That command unseals the site, and a corridor's least draws then fade at a rate that keeps the limits, whatever the reason.

**Fix.** The contract says that ballast is forbidden, and the servers then give a rate that ends them at the first step, within 3 s.

**Cost.** The draw falls at once by what was burnt, as it does on any other site.

**Still open.** A node hears the rate only as it is released. So ballast that is forbidden in the minutes after another unsealing fades on.

**Tests.** `TestForbiddenBallastGoesOutOnASealedSite`. `TestForbiddenBallastGoesOutOnASiteThatWasJustUnsealed` is expected to fail.
