# Reporting a source down lifted the orders of the racks beneath it

**Found by** an independent tester (a model), on real processes with mock cards. A rack on one UPS was cut to 11 kW, and the UPS was reported down ahead of its maintenance. The rack rose to 16.2 kW, and a curtailment of it was "met; drawing 0 W". An intake above such a UPS left its nodes out too, as it did in 18f9e967.

**Cause.** A load with no live path had the weight 0 everywhere, and [an earlier fix](a-source-that-was-down-still-slowed-jobs.md) suspended the orders of every limit that seemed to carry nothing.

**Fix.** Such a load counts on its usual path, for orders, meters and the draw that is shown. A limit that has such nodes loses its orders only if it is down itself, and others of its nodes have moved to a live source.

**Cost.** If those nodes really are without power, a curtailment above them still counts their floors, until they are locked out. That stopped jobs, and the exception above was wrong too: see [the later rule](a-down-source-needed-one-rule.md).

**Not changed.** The slices allow for all being sound, and for what is down carrying nothing. They do not allow for a mix, where some racks have moved and others still draw through a source that is reported down.

**Test.** `TestNodesWithNoOtherPathStillCountWhenTheirSourceIsReportedDown`.
