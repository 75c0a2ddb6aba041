# The allocation was recorded before the limits had fallen to it

**How it showed.** An independent tester (a model) killed a borrowing node's agent, and its guard and backstop 5 ms later. The mock cards stayed at 570 W for an allocation of 399 W, and the site drew 12.75 kW under a cap of 11.72 kW.

**The cause.** The guard wrote `allocation.json` and then began to lower the limits. `splay floor --unless-allocated` took the file for proof that they were down.

**The fix.** The file says that the limits are falling until the guard has seen them fall, and `splay floor` floors such a node. Writing the file only afterwards would have been simpler, but an agent that restarts at once would then find nothing to inherit.

My first fix changed what `Allocated` meant for all five of its callers. Its tester found that a plain stop of an agent then floored a node with slow cards for good, and that the unit's `splay floor` floored a node after every crash, while the guard was still lowering. That command now waits for a living guard, and the other callers ask what they did before.

**The tests.** `TestStandInCardsKeepNoLoanWhenTheGuardDiesAsItLowersThem` and `TestStandInCardsKeepTheirAllocationWhenABorrowingAgentCrashes`.
