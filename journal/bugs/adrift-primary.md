# A primary that heard only the leader held up a cut

Found by an independent tester (a model). An allocator that was cut off from both followers kept its feeder, and a cut was not in force 25 s later.

**Cause.** Without a majority it could finish no recount, but the leader asked only whether it answered pings.

**Fix.** An answer to a ping now says whether its sender hears a majority, in a field that earlier releases pass over. One that has said no for half a second, to a peer that does hear one, counts as down. Having it stop answering would have needed no field, but after an outage of the controllers every allocator would have looked dead at once.

**Test.** `TestAPrimaryThatHearsOnlyTheLeaderIsReplaced`.
