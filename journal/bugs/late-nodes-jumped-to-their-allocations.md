# The first orders of late nodes jumped to their allocations

A developer (a model) found this in a live trace: a feeder whose agents started late rose by a whole bound in two seconds, while its ledger had no room. In simulation one giant whose agents all started late passed the grid's limit by 2.5 times.

**Cause.** A node that has yet to settle counts from idle to peak, so the ledger lets it go anywhere, and only the planner holds it back. That failed in two ways.

- The planner held the limit, and then raised it to the proposed least draw, which nothing had held. A plan that was made before any node was heard proposes the whole allocation.
- The level of first orders is what would explain the feeder's measured draw. That draw covered all the nodes that the server heard, and the plan listed only the few that had answered a ticket. Their level then passed to the rest of their job.

**Fix.** The least draw is held under the limit. Once the ledger is open, a first order is no higher than the limit that the node has.

**Cost.** Such nodes rise as the ledger allows.

**Tests.** `TestANodeThatHasYetToSettleIsNotRaisedByItsLeastDraw` and `TestAGiantThatRanUnheardRisesWithinTheBudget`.
