# Listing jobs held up every change

**Found by** an independent tester (a model). Four scripts listed 1,000 waiting jobs with long node lists, and another user's submissions took 5 s each.

**Cause.** The reasons of a whole page were worked out in one step of the state's loop.

**Fix.** A step ends after 2 ms, and the read queues again for the rest. A better cache of node lists would have mended only this way of making a reason costly.

That was not enough: submissions still took 1.1 s. The loop runs up to 256 waiting steps before the tick that hands their proposals to Raft, and four readers kept its inbox from emptying. A batch now also ends after 5 ms.

**Cost.** Such a page takes longer, and its reasons are of slightly different instants.

**Tests.** `TestAPageOfCostlyRowsHoldsTheLoopForOneRowAtATime` and `TestABatchOfCostlyStepsDoesNotHoldUpTheTick`.
