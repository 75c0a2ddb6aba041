# A small cut in an outage took a sealed site to its floors

**Found by** an independent tester (a model), on real processes. A standing site of 24 nodes was cut off for 9 s, and its cap was cut by 2% meanwhile, which was a quarter of the grid's limit. As the nodes returned, the draw fell from 136 kW to the floors, at 6.2 times that limit.

**Cause.** Standing nodes back off, so they return over about 2 s. As soon as the first were heard, the leader made room in their allocations for all the others. That left them none, and the later nodes took the same Part. [An earlier fix](a-new-leaders-cut-floored-a-feeder.md) covered only a leader's first 0.6 s. That is shorter than the back-off, and an outage of the network needs no election.

**Fix.** Every controller follows each feeder's silent weight. For 2.5 s after none of a sealed feeder's nodes was heard, the leader makes no room for the silent ones while they are the majority, or while some have returned in the last 0.6 s. The Book still charges for them, so the cut is in force no sooner than they confirm it. In eight simulated runs the swing in 5 s fell from as much as 75 kW to at most 5.2 kW.

**The first fix kept that in the leader alone.** Another independent tester (a model) killed the leader as the nodes returned, and its successor made the room. Of 20 simulated runs of that, 6 passed the limit, by up to 3.2 times. Now one does, by 6%. On one seed of the four, the cut is in force up to 1.4 s later.

**Cost.** If some nodes never return, the room for them is made up to 2.5 s later. In 36 simulated runs of other outages and elections, one cut was later, by 0.2 s.

**What is left.** That one run has not been traced: see `TestALateElectionAmongReturningNodesKeepsAGridsLimit`. A deep cut still acts in one step as the nodes return, which is a known issue. And a feeder of which some nodes are heard throughout makes room for the rest at once, as a cut must.

**Test.** `TestASmallCutInAnOutageKeepsAGridsLimitAsTheNodesReturn` and `TestASmallCutKeepsAGridsLimitIfTheLeaderDiesAsTheNodesReturn`.
