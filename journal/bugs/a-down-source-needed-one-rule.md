# A source that was down dropped its orders, or had a job stopped for nodes without power

**Found by** an independent tester (a model), on real processes with mock cards. A UPS with a one-corded and a two-corded rack was cut to 14 kW and reported down. The first rack rose to 16.2 kW, and further cuts were called in force. In another run a UPS failed and its nodes were declared off. A curtailment of the intake to 14 kW then stopped a job at a true 7.4 kW.

**Cause.** [The second patch](a-down-source-lifted-its-racks-orders.md) decided from the wiring alone, which cannot say whether a node with no path runs. It guessed that none does where other racks had moved, and that all do everywhere else.

**Fix.** One rule, in `state/unloaded.go`: a node is on the paths that are left to it, and with none it is on its usual one until it is known to be off. A limit keeps its orders while that puts any node on it. A curtailment's sums and its victims follow the same rule, node by node, since one pool can have both kinds of rack.

**Cost.** A limit has one slice for all its nodes. So the orders that a down source keeps also slow the racks that have moved, until the others are declared off or the order is lifted. Slices for each pool would avoid that, but change what is stored, and were not tried. A curtailment above such a source still counts its stated other load, which cannot be declared off.

**Tests.** `TestASourceThatIsDownKeepsItsOrdersWhileAnyNodeRunsOnIt` and `TestANodeThatIsOffAndHasNoPathCountsInNoCurtailmentAboveIt`.
