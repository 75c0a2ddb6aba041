# No job burnt ballast during an upgrade

**Found by** an independent tester (a model), on real processes with simulated accelerators.

**How it showed.** With new agents and a controller of the last release, or the other way round, a stall swung the site by over 7 U and nothing was burnt.

**Cause.** `Offer.Least` had changed its meaning in place. It had been the least draw of every accelerator, and was now that of idle ones. Running jobs burn by new fields, which the last release neither sends nor reads.

**Fix.** Requests and offers each say whether their sender knows of fills. An agent turns an old allocator's least draw into each job's fill, and an allocator gives an old agent the fill as a least draw. `internal/power/level/release.go` has both.

**Cost.** One byte in each datagram.

**Tests.** `TestANodeBurnsWhatAnAllocatorOfTheLastReleaseAsks` and `TestANodeOfTheLastReleaseIsToldTheFillAsALeastDraw` in `internal/power/level`.
