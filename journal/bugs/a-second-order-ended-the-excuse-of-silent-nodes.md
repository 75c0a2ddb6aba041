# A second order ended the excuse of silent nodes

A node that is cut off in a curtailment's ramp keeps that ramp alone, so [its silence is excused](controllers-that-returned-in-a-ramp-floored-a-sealed-site.md). One timer said whether the silent nodes had heard of "the latest order". So any new order counted them all at once, even one for two hours later, and so did a restart of the controllers, to which every order was new.

**Fix.** Each server now keeps, for each order, the weight of the nodes that were silent as it came. That weight is counted only when the order comes to need it:

- It is counted at once, 10 s before the order's ramp begins, if no other cut is waiting then. The silent nodes still have what the others have, so that moves nothing.
- Otherwise it is counted evenly, by 10 s before the order must be met.
- It is not counted while a deeper order that the nodes did hear keeps them under the new one.

A new server takes an order whose ramp has begun to have been heard, since the Book has what the last leader counted for it.

These are simulated swings in 5 s, under a limit of 6,000 W, with two nodes of four cut off.

| what comes during the partition | before | after |
|---|---|---|
| an order for two hours later, in the ramp | 8,670 W | within the limit |
| the same, before the ramp | 9,770 W | within the limit |
| an order for 5 s later, which the first ramp already meets | 8,670 W | within the limit |
| a restart of every controller, in the ramp | 13,930 W | within the limit |

**Not built.** Logging which nodes have heard of each order would be exact, but costs an entry that grows with the site for every order. No promise about watts rests on the excuse, so an estimate in memory is enough.

**Wrong guess.** We first spared an order that the cap in force already met. But the cap in force does not follow the ramp while nodes are silent, and the third row came to 11,643 W. Going by the deeper order's line still gave 11,001 W, since the older rule for a ramp that has ended counted the nodes too. Both rules now ask the same question.

**What no design avoids.** If silent nodes have not heard of an order, the others must come down further in their place, and the curtailment outranks the grid's limit. Controllers that all restart in a partition, before a ramp has begun, cannot know whether the nodes have heard, and assume that they have not.

**Tests.** `TestASecondOrderDuringAPartitionKeepsAGridsLimit` and `TestARestartOfEveryControllerDuringAPartitionKeepsAGridsLimit` fail without the fix. `TestASecondOrderIsMetOnTimeBesideANodeThatNeverHeardOfIt` keeps the fix from excusing too much.
