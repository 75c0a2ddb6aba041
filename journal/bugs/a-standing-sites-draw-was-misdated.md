# A standing site's draw was dated with the present

**Found by** an independent tester (a model). Just after a cut the status said that the site was over its cap, and the grid's report listed an excursion that never was.

**Cause.** A standing feeder tells the draw of 1.1 s ago, so that it has every node's. That was judged by the cap of the present.

**Fix.** The telemetry gives the draw's age, and the history dates it by that. For 1.1 s after a cut the status has the nodes' latest draws if those are lower, since all were just called.

**Rejected.** To skip the old draws after a cut would leave a gap in the history just where a grid looks.

**Cost.** A standing site's history is 1.1 s later.

**Test.** `TestAStandingSitesDrawIsDatedWhenItWasDrawn`.
