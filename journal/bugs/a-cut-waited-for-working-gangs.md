# A cut waited for working gangs in a narrow corridor

**Found by** an independent tester (a model), on real processes. A cut by a tenth took 16 to 24 s on 72 nodes of a rising sealed site, and 37 s on 6,912, though the grants fitted at once. At 125,000 nodes, three cuts took 5 to 8.5 s.

**Cause.** Only a gang's slowest card is throttled. The others read as their ballast does, so they counted as unseen until the corridor widened. Named limits and a curtailment's "met" waited for the same cards.

**Why no simulation showed it.** The simulated operator took a cut to be in force once the grants fitted. It now waits for what `SetCap` does, and `splay sim` and `splay bench` print each cut's time. A cut in a stall waits by design, so the verdict gives its answer until 2 s after the stall, and still gives its grants only 2 s.

**Fix and cost.** [The design's entry](../seeing-a-gang-at-work.md) has both. A standing feeder that was calm also told the leader of its seen cards only once a second, and now does so at once.

**Tests.** `TestACutIsOnTimeBesideWorkingGangsInANarrowCorridor`, `TestOtherOrdersAreOnTimeBesideWorkingGangs` and `TestACutIsOnTimeBesideWorkingGangsAndANewKeeper` time it. `TestATestConfirmsNoCutBesideStalledGangs` and `TestACutGivesADeafCardTimeToBeFoundAsAStallEnds` guard the answer, and `TestTheSimulatedOperatorWaitsForWhatAUserIsTold` the lab.
