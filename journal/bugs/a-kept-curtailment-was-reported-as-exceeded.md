# A rack that kept its curtailment was reported as over its limit

**Found by** an independent tester (a model). The report listed an excursion to twice the figure, which ended before the curtailment was due.

**Cause.** splay lowers a limit ahead of a curtailment, and the history took that step for a cap that somebody had ordered.

**Fix.** The `ordered/` series of a named limit is judged by the operator's cap alone, as the site's and the feeders' were.

**Cost.** None.

**Test.** `TestAStepTowardsACurtailmentIsNobodysOrder`.
