# A floor rose past the cap beside cards that ignore their limits

**Found by** an independent tester (a model), on real processes with mock cards. One node's cards ignored their limits, and another node went into the shadow: 16,200 W under a cap of 14 kW. With a new node it was 12,432 W under 12 kW.

**Cause.** There were two.

1. The caps judged a rise by the floors alone. A card that takes a lower limit and ignores it lets its feeder's charge fall, so the floor was covered.
2. A rise is a cut for the other nodes, but only a lower cap had them keep the watts of cards that still read over their limits.

**Wrong guess.** The report said that the cards had been out of service for 8 s, and I mended only the first cause. The case still failed. Its events showed that the cards had drawn about their limits until the rise lowered those, and went out of service 2 s after the node was let in.

**Fix.** `passesCap` counts failed cards under the site's cap and the feeder's. A floor that is already waiting when cards fail, by the record or by the leader's note, goes on waiting (`awaitMending`). While a floor waits for a recount, the nodes are told so as for a cut (`Ledger.MakesRoom`).

I did not put the wait into `Book.cover`. A node that draws its watts unasked would then have dropped out of `Book.Kept`, and the cap would have been called in force.

**Cost.** A failed card counts at its peak unless it is known to be at its floor, so a rise that would fit beside its last limit is refused. A rise that needs a recount waits for the readings to fall. While any node waits, each command looks at every node.

**Not covered.** A card whose job rests all through the rise shows nothing, and is found only afterwards, like one that fails later.

**Tests.** `TestNoFloorRisesPastACapBesideFailedAccelerators`, `TestAFloorThatWaitsIsNotCoveredOnceAcceleratorsHaveFailedInItsWay`, `TestARecountSaysThatAHigherFloorWaitsForIt` and `TestLimitSearchOfRises`, which is simulated.

All but the third were seen to fail on the old code. The third calls the new method; the case with a new node was seen to fail without it.
