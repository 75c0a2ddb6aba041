# A silent failed card's watts were lent as its feeder began to rest

**Found by** seed 1409 of `TestLimitSearch`. A simulated feeder drew 9,218 W under a cap of 8,400 W, just after an outage cap was lifted.

**Cause.** The higher allocations let the feeder rest, and a resting feeder withheld nothing. But its nodes have no ceiling until one has taken its allocation, so for that moment they could borrow the whole share.

**Wrong guess.** That the cut had been confirmed too soon beside unseen cards. The Book had the failed card's watts by then.

**Fix.** Until the ceiling applies, the feeder withholds what its silent nodes' failed cards may cost.

**Cost.** Those watts are not lent meanwhile. This was not measured.

**Test.** `TestAFeederThatBeginsToRestKeepsASilentFailedCardsWatts` replays that seed, which was seen to fail without the fix.
