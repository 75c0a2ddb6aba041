# A few lapsed leases put out a whole feeder's ballast

**Found by** a developer (a model), in the simulator, while looking for the cause of [one run on real processes](../swings-that-stay-open.md#what-the-later-fixes-cost). All figures are simulated.

**How it showed.** A sweep was cancelled under a budget of 90 kW, and ballast held the draw. As the last jobs stopped, the controllers froze for 0.36 s, and 9 of 24 leases lapsed for a moment. All 190 kW of ballast went out for good, and the site swung by 248 kW.

**Cause.** A feeder gives up its band while most of its power is returning after an outage. It judged that by the running jobs alone. With a few jobs left, the nodes that had lapsed held most of them, though little of the draw.

**Fix.** The ballast of accelerators with no job counts as part of the feeder's power. The same run swings by 131 kW, which the allowance for the lapsed nodes covers. After a real outage there is no ballast, so power returns as before.

**Cost.** Jobs on a node that lapsed may find the band still in force as their power returns.

**What failed.** Leaving a lapsed node's ballast in the band's history changed nothing.

**The run on real processes.** Its lowest draw also came 9 s after the cancellation, which is when the last jobs stop. But it recorded no lapse, and 28 simulated freezes of the controllers or the nodes in which no lease lapsed all held the budget. So that run is not shown to have had this cause.

**Test.** `TestALapseBesideTheLastJobsDoesNotPutOutAllBallast` in `internal/lab/sim`.
