# Late nodes lost a curtailment on a site of three controllers

**Found by** an independent tester (a model), on real processes. The site's clock was two hours slow, and a curtailment was due in half an hour. All three controllers restarted with right clocks, and the nodes could not reach them for 5 s. The curtailment was gone, and a job was shed for it. 0.6.0 has it too.

**The cause.** Only a site's sole controller waited for late nodes, or kept [a doubt](../site-clock.md) for them to settle. We had taken agreeing wall clocks for proof. They show the right date, and not that the last site clock was right.

**The fix.** Any number of voters wait for up to 30 s if a curtailment may have been due, and store the doubt. Followers take it from the state, so that the next leader can settle it. A leader tells its Host the sum of the steps whenever that changes, since the one that made a step may have died first. Dates stand if all the wall clocks agree, as they do at a start.

**The cost.** After an outage of over 90 s with a curtailment pending, three controllers now serve nothing until a node calls or 30 s have passed.

**Test.** `TestLateNodesShowThreeControllersAStepOfTheClock`.
