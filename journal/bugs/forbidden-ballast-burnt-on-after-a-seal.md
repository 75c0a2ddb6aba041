# Forbidden ballast burnt on after a seal

**Found by** an independent tester (a model), in the record of real processes. On a sealed site, ballast still burnt two minutes after `splay swing ballast off`.

**Cause.** That command unseals the site, and a corridor's least draws then fade at a rate that keeps the limits, whatever the reason.

**First fix.** The contract says that ballast is forbidden, and the servers then gave a rate that ended the least draws at the first step. But a node hears the rate only as it is released. So ballast that was forbidden in the minutes after another unsealing faded on.

**Fix.** Every reply says whether ballast is forbidden, and the node then drops what the corridor left. The special rate is gone.

**Cost.** The draw falls at once by what was burnt, as it does on any other site.

**Tests.** `TestForbiddenBallastGoesOutOnASealedSite` and `TestForbiddenBallastGoesOutOnASiteThatWasJustUnsealed`.
