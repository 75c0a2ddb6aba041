# A new primary shed nodes that were easing down

**Found by** an independent tester (a model), on real processes. One follower of a half-idle sealed site was paused for 2.3 s. No lease lapsed, but the draw fell by 13 kW in a step, at up to 1.35 times the grid's limit.

**Cause.** The seal had evened out the shares, and the busy feeders' nodes were easing down from their old allocations, which takes minutes. Their charge was over their share all that time. A new primary has no keeper until one recount of its own has ended, so it had such a feeder's nodes drop to their new allocations at once. But that recount can end beside the old allocations, as each before it had.

**Fix.** While no cut, floor or failed accelerator waits for the watts, a new primary sheds the nodes only if its recount is overdue. The simulated scenario passed the grid's limit on 13 seeds of 16, and now does on none.

**Cost.** A recount that does need the nodes to come down asks for that only once it is sealed, so the new keeper begins about a second later. That is reasoned and not measured. A cut sheds them at once, as before.

**Test.** `TestANewPrimaryLetsSealedNodesEaseDown`.
