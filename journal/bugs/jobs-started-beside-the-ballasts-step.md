# Jobs started with the ballast's last step in their windows

**Found by** an independent tester (a model). It came with [held falls](held-falls-passed-the-swing.md). All figures are simulated.

**How it showed.** A job started within a minute of the ballast going out, and the swing was 15 to 27 U. It took a new leader, or telemetry that was 3 to 8 s late, or a site where only steady jobs were left.

**Cause.** The leader inferred the step from the time of the last end, and from telemetry that it had itself seen 55 to 60 s later.

**Fix.** The leader now records the step when the feeders show it, whenever no job swings (`ramp/emptied.go`). A new leader finds it in the last leader's record of the draw. A held fall also lasts for a minute after any start, since that job may yet show a swing.

**Cost.** A job can wait about 65 s in these cases too, and longer by the telemetry's lag. The inherited record does not tell ballast apart, so after an election another sudden fall can cause that wait on a site where no job swings.

**What failed.** With 3 s allowed for the step, one of 60 runs with an election let the job in a fraction of a second too soon. It is now 5 s.

**Left.** The record is only in the controllers' memory, so a restart of all of them loses it. That was not run.

**Test.** `TestAJobWaitsForTheBallastsDescentWheneverThatCame`.
