# A controller that wakes from a freeze puts the site clock ahead

**Found by** an independent tester (a model), on real processes, in 5 of 7 runs. The other two controllers restarted while one was frozen for 30 s, and new dates were then 7 to 15 s in the future. Time limits and running times held. c5e4e74 does the same.

**Cause.** A clock that is not yet running takes the first answer whole, and dates it at the middle of the round trip. The frozen controller answers a ping that has waited in its socket.

**Open.** There was no time to try a fix. The likeliest is to take no first reading from a long round trip. `TestAFrozenControllersAnswerDoesNotPutTheSiteClockAhead` is marked as expected to fail.

**Since then.** What is open here was ended by [the barrier](../gangs-start-at-a-barrier.md).
