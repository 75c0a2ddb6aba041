# Cards that were known to be deaf let a cut in

**Found by** an independent tester (a model), on real processes with stand-in cards.

**How it showed.** Eight cards were out of service for ignoring their limits, and drew 12.4 kW with the floors. A cut to 12 kW was said to be in force, and was taken back seconds later. A cut to 10 kW that had rightly waited came into force when their job rested for 12 s.

**Cause.** [The watts that hold a cut back](cut-with-no-room-for-failed-cards.md) were what the cards drew over their present limits in the last 5 s. That left out the watts between the floor and the limit, and fell to nothing at rest.

**Fix.** The agent remembers the most that each card has drawn while over its limit. While the card is out of service for that and has a task, the node reports those watts, counted from the floor. The figure only holds a cut back. Shares and leases follow the present draw as before, so no job slows down for it.

**Not chosen.** Counting such a card at its peak would, for an hour, hold back a cut that has room for a card that only draws a little over its floor.

**Cost.** A request and a primary's load each have one more field, which earlier releases skip. A card that merely overshoots a high limit counts at that draw too, until it is back in service or its task ends.

**Tests.** `TestACutWaitsForRoomForWhatDeafAcceleratorsMayDraw` in `allocator`, `TestACardThatIgnoresItsLimitCostsWhatItHasDrawnUntilItsTaskEnds` in `sense`, and `TestACardIsReportedAsDeafForAsLongAsItIsOutOfService` in `agentd`.
