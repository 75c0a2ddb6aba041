# Slow reads made a cut-off node late to its allocation

**Found by** an independent tester (a model), on real processes with stand-in cards that take 7 ms to read a limit back. A node that was cut off took up to 614 ms to be within its allocation, where the promise is 500 ms.

**Cause.** [The first fix](slow-reads.md) skipped the reads only once the guard had fallen back by itself. With allocations, a running agent orders the fall just before the guard would, so that state was never reached.

**Fix.** The guard skips slow reads in every lowering that it makes while the written limits exceed the budget, whoever ordered it. So the end of a loan and the recall of a ceiling are covered too.

Such lowerings are common, so two things that were harmless at the end of a lease had to change. The card's watts now stay charged until its limit has been read back, or a swallowed write would have freed them. And a lowering puts the audit off only while it lasts, or a stream of them would have put it off for good.

I first meant to hurry only when the last order's expiry was near. A recalled ceiling has a deadline that no order shows, so I dropped that.

**Cost.** Where reads are slow, a lowered card's watts come free one read after its limit holds. The writes themselves are sooner.

**Tests.** `TestSlowReadsDoNotDelayAnOrderForFewerWatts` and `TestALoweringThatSkipsItsReadsFreesNothingUntilItIsReadBack`.
