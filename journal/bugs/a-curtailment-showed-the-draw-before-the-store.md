# A curtailment showed the draw before the store

**Found by** an independent tester (a model), on real processes. A store held a curtailed site's feed at 40 kW, and `splay curtail` said "drawing 16 kW" in a giant's rests.

**The cause.** `splay curtail` and `splay flex` summed the feeders, where the status goes by the store's meter.

**The fix.** Both show the whole site's draw by that meter. A curtailment under the floors is still judged by the nodes' draw, since what a store gives is soon used up. It cost nothing.

**Test.** `TestACurtailedSitesDrawIsByTheStoresMeter`.
