# A meter kept room for a load that had gone

**Found by** an independent tester (a model), as a regression of [an earlier fix](a-metered-limit-kept-too-little.md). In simulation, 14 kW stayed kept beside four idle nodes, for a load that was back at its stated 10 kW.

**Cause.** The least that the other load can be raised the figure, but only the most that it can be lowered it. That most includes what idle nodes' bases draw, so it stayed high for as long as the nodes were idle, and the figure could keep them idle.

**Fix.** Above the stated figure, the least lowers it too. Where the meter reads under the nodes' stated bases, that gauge calls it implausible, and this now counts as no other load while the second gauge trusts the meter.

**A trap.** The least also falls when jobs end, by their unused bases, which would bring the earlier bug back above the stated figure. That much of a fall counts only after ten minutes.

**Cost.** Beside nodes that have been idle for ten minutes, or under a new leader, a load over its stated figure is underestimated by their unused bases until about ten readings after they start work. No reading can tell the two apart.

**Test.** `TestAMeterKeepsMoreThanIsStatedOnlyWhileThatLoadIsThere`.
