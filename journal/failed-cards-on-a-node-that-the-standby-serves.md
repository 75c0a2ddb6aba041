# The cap was passed while a standby served a node with failed cards

**Found by** an independent tester (a model), on real processes with stand-in cards.

**How it showed.** A node with five lost cards could not reach its feeder's primary, and the feeder had moved too lately to move again. A cut to 24.5 kW was said to be in force, and the limits came to 26.9 kW until the link healed.

**Cause.** The leader takes stuck watts from the primary's load, and unheard watts from the nodes that no roll names. The standby's roll named this node, so it was in neither sum. After a recount it held nothing, and its overdraft fell on the standby's empty pool.

**Fix.** None yet.

**Test.** `TestNobodyGetsTheWattsOfFailedAcceleratorsThatTheStandbyServes`.
