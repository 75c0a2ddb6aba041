# A job started under a cap that was below the floors

**Found by** an independent tester (a model), on real processes with mock cards. A feeder of idle nodes that state `node_idle_w` was cut to under its floors. A job started there, and stayed at 229 W a card, where the least level was 350 W.

**Cause.** Admission counted what the idle nodes lend of their floors. But under such an order the nodes hold ordinary jobs at their floors, whatever is lent.

**Fix.** From format 4, those watts count for nothing while the feeder's cap or the site's is lowered to its floors.

**Cost.** Such jobs wait until the order ends, or run elsewhere. So do protected ones, as they do with no `node_idle_w`.

**Test.** `TestNoJobStartsOnIdleNodesWattsUnderACapBelowTheFloors`.
