# A cut was confirmed before failed cards were counted

**Found by** `TestLimitSearch`, in simulation. Seeds 2119, 2310 and 3852 drew 1 to 5% over a confirmed cut, two of them 120 ms after the order. Seeds 5231, 5645 and 9190 showed two more faults.

**Causes and fixes.**

- A new leader confirmed a cut before it had noted a fault that was already in a node's record. The entry that stores a fault now also puts its watts in the Book, where they stay until the leader's note has had time to follow.
- Failed cards that passed their own feeder's cap were charged to the site only up to that cap. The rest now comes off the other feeders' shares.
- A stuck card counted only beyond the limit that its lease paid for, so an outage cap was confirmed with no room for the rest. It now counts at all of its limit.

**Cost.** A cut beside a fresh fault can be confirmed about 2 s later.

**Tests.** `TestACutHoldsBesideBadCardsOnHeardAndSilentNodes`, `TestTheSiteMakesRoomForFailedCardsThatPassTheirFeedersCap` and `TestAnOutageCapHasRoomForACardThatIsStuckAtItsOrderedLimit` replay those seeds.
