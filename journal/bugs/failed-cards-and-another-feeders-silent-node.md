# A cap stayed "in force" beside failed cards and another feeder's silent node

**Found by** an independent tester (a model), on real processes with mock cards. The site drew 16.2 kW under an order of 14 kW, which was called in force, or met if it was a curtailment.

**Cause.** Silent nodes' allocations were added to the failed cards only on a feeder that had both. And the lease book knew only of the nodes that had missed a lowering, so one that fell silent later counted nowhere.

**Fix.** While any feeder has failed cards, the leader notes each feeder's silent weight in the book. The cap that is known to be kept counts those allocations on every feeder.

**Cost.** A silent node whose own cards have failed counts for both, so a cap with no room to spare can be called not in force until it is heard.

**Test.** `TestACapIsNotKeptBesideFailedCardsAndAnotherFeedersSilentNode`, which fails without the fix.

**A gap in the search.** `TestLimitSearch` did not catch either of two planted bugs that call a curtailment met falsely. One of them called every curtailment met, and ran for 70 s. Why is not known, so that search is no evidence about that answer, and neither bug is kept.
