# One card's test passed all the cards of a stalled gang

**Found by** an independent tester (a model), on real processes, less than an hour after [the tests of gangs](../seeing-a-gang-at-work.md) were added. No release had it. A sealed gang stalled a little under its new limit, and every card but the first of each node ignored its limit. A cut to 12 kW was called in force, and the site then drew 15.3 kW.

**Cause.** The node lowered the limit of the card that it watched, and took the fall for a sign that the job worked. A stalled job's card follows its own limit just as well. The throttle flag of that one card counted for all of them too. The simulator deafens only a node's first card, which was the one that was tested.

**Fix.** The node lowers the last card's limit and watches the first, which follows only if the job keeps one pace. While a task's limits are lowered unevenly, its flags and readings count for nothing else. One slowed rank slows a whole gang, so only one rank in 64 does that at first.

**Cost.** Those ranks need room in the corridor for two cards. Of 48 simulated cuts by 10 or 20% on sealed sites, 47 took under 2 s, and one took 2.35 s as before. The median is about 0.1 s later.

**Test.** `TestOneCardsTestConfirmsNoOtherCardOfAStalledGang`.
