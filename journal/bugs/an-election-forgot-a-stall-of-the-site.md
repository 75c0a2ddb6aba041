# An election forgot a stall of the site

**Found by** an independent reviewer (a model), on real processes.

Three jobs stalled for 45 s, and one resumed 22 s after the others, within its span of 30 s. The leader changed in between, and ended it as hung for 56 s.

**Cause.** Nodes time a lull, but only the leader's memory held its excuse.

**Fix.** A lull counts toward an end only for as long as this leader has watched the site without a break. See [the design](../what-a-new-leader-knows.md).

**Cost.** An election puts the end of a hang off by up to a span.

**Test.** `TestAnElectionEndsNoJobAsHung` and `TestALeaderThatWasFrozenWatchesForAWholeSpan`.
