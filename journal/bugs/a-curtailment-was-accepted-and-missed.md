# A curtailment was accepted, and missed

Independent testers (models) found six ways, on mock and simulated cards. In each the command exited with 0.

| how it showed | cause | fix |
|---|---|---|
| Beside a locked-out node, no job was shed, and an order of 8 kW drew 8.7. | The node added no floor, but its idle cards were still taken off. | [One function](../what-a-node-may-draw.md) gives both. |
| It was "met" beside a stopped agent in mode `adopt`, with work running there. | The node's cards counted as idle. | They count at their floors while its agent is stopped or silent. |
| An order of 7 kW on one of two sources was "met", and a stated loss took it to 8.7. | The slices went by the worst loss, and the shedding by the present load. | The plan has one case for each loss that could be the worst. The nodes' own limits for an outage follow those too. |
| A node was not told of an order while 32 others held elsewhere. | Only the site's first 32 were stored for the nodes. | An order is left out only while 32 of its own scope are to end before it begins. |
| A prolog of 90 s carried a job of 20 s into the order. | The time limit was counted from the placement. | The longest prolog is added. |
| Jobs ended 2.3 s before a deadline that needed `node_idle_w`. | That figure holds only 5 s after a job. | Such jobs go 5 s sooner, and an order with less notice says that it is short. |

The first mend for a source still failed the tester's case. Its jobs were killed and left their mock cards drawing, and the order was called met, since the readings were weighed by the present load. They are now weighed by the worst loss too, which `TestACurtailedSourceIsMetOnlyIfItsReadingsWouldFitAfterALoss` shows.

**Cost.** An order on one of a pair now sheds jobs from twice as high a figure. A silent node of another scheduler's can have jobs shed in its place. The Book may hold 2,048 cuts, where it held 32.

**Tests.** Those of `cases_test.go` in `shed`, and `TestACurtailedSourceHoldsThroughALossIfTheControllersDieInItsRamp`.

**What no design mends.** A node that cannot be told of an order, a card that draws more than its stated `idle_w`, and another scheduler that does not stop its jobs. The manual lists those.
