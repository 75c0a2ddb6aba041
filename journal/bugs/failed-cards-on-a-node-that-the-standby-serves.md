# The cap was passed while a standby served a node with failed cards

**Found by** an independent tester (a model), on real processes with stand-in cards.

**How it showed.** A node with five lost cards could not reach its feeder's primary, and the feeder had moved too lately to move again. A cut to 24.5 kW was said to be in force, and the limits came to 26.9 kW until the link healed.

**Cause.** The leader takes stuck watts from the primary's load, and unheard watts from the nodes that no roll names. The standby's roll named this node, so it was in neither sum. After a recount it held nothing, and its overdraft fell on the standby's empty pool.

**Fix.** None: the bug is open.

**Attempt.** A server that is not the feeder's primary left a node with bad cards out of its roll, so that the leader kept its watts back as it does a silent node's. A second list told the leader that the node was alive. With it the test here and the rest of the allocator's tests passed in simulation, and the tester's case passed once on real processes. It was not landed, because the time ran out before the fault tests and the earlier testers' cases could be run on it. It may lower the shares for a moment when a feeder with bad cards changes its primary, which was not measured. Adding up the other servers' loads was considered and not tried, since it would count a node twice while its feeder moves.

**Test.** `TestNobodyGetsTheWattsOfFailedAcceleratorsThatTheStandbyServes`.
