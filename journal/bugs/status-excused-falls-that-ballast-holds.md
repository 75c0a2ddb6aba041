# The status excused falls that ballast should hold

**Found by** a developer (a model), from reading `telemetry/swing.go`.

**How it showed.** Beside a large steady job, a small one's swing passed for noise, and `splay swing` then allowed for every job that ended and for all ballast.

**Cause.** The status went by the summed squares, where [the feeders judge each job](steady-job-hid-a-small-ones-swing.md).

**Fix.** The feeders tell it whether any one job swings by over 0.15 of the way from floor to peak. `cap_raised`, which was left from [an excuse that has ended](raised-cap-passed-the-swing.md), is removed from the API, the commands and the dashboard.

**What failed.** Where no job swings, ballast is allowed for even before it has gone out. Allowing only for what had gone was not kept, since an emptied site then seemed 2% over its bound. With the feeders' own 0.05, a steady job that seemed to swing by 150 W made a false alarm.

**Cost.** A program that reads `cap_raised` must stop doing so.

**Test.** `TestNoFallIsExcusedThatBallastCouldHold`, which was seen to fail without the fix.
