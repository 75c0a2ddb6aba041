# A tight budget held a feeder's jobs at their floors for ever

**Found by** the fault search, at rated seed 112. All figures are simulated.

**How it showed.** A feeder had not used its share a minute after the storm, and still had not after an hour.

**Cause.** A job had started on the empty feeder, and at its floor drew 1.3 kW more than before, where the feeder's part of the budget was 0.57 kW. The band's top stayed under that draw. A band rises only as its lows do, and lows are filled only up to half a budget under the top, which was under the job's own rests.

**Fix.** The top is never under what the jobs have drawn at their floors. That rise has happened already, and no limit can undo it.

**What failed.** The first guess was that the check asked for more than the budget allows. Letting it wait while the budget bound showed that the wait had no end, so the check stays as it was.

**Test.** `TestABandUnderTheJobsFloorsRises` in `test/faults`.
