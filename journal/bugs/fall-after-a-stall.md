# A sweep's first rest after a stall fell by 8 U

**Found by** a run of 481 generated sites, by a model. All figures are simulated.

**How it showed.** 1,193 like jobs resumed together after a stall of 19 s. Three seconds later the draw fell by 8.2 U, with almost no ballast lit.

**Cause.** The band held the jobs to a level that they had never run at, and they ended their compute phase sooner than was foreseen. The fill had been let down meanwhile, because their edges counted as known.

**Fix.** The part of the swing that a stall has put in step is expected to fall unforeseen for up to 9 s, so the fill stays up. That site now swings by 2.9 U.

**Cost.** `short-stall` burns 2.8% where it burnt 2.4%, and its goodput fell from 0.9452 to 0.9443.

**What is left.** Like jobs with an unusual speed curve still swing by 3.4 to 5.2 U some 12 to 18 s after a long stall. The delays that break their lock are the likely cause. On four such sites this fix made one better and two worse. That was [fixed later](delays-took-the-floor-away.md). `TestAStallOfVeryQuickJobsKeepsTheSwing` shows a stall's onset.

**Test.** `TestTheFillStaysUpThroughTheFirstCycleAfterAStall` in `internal/power/level`.
