# A coarse band stopped climbing too soon

**Found** among the known issues. All figures are simulated.

**How it showed.** 24 jobs that each swing by about an operator's budget stayed at a goodput of 0.958, under a cap with room for their peaks.

**Cause.** The anchor left room over the jobs' mean draw for one job's edge. The edges of N jobs add up to √N times that, so the top cut off most crests.

**Fix.** On a coarse feeder the room is 1.15 times the feeder's own U. Half of the way to one U gave 0.971, one U gave 0.981, and 1.15 gives 0.984. A seed whose band begins lower takes some minutes longer to get there.

One feeder of a fault search had stayed at 70% of its share, which was put down to the same cause. Its seed was not recorded, so that was not run again.

**Cost.** Ballast goes from 22.6% to 25.5% of the energy, and the swing from 0.9 to 1.2 kW of a budget of 2. The slowest job goes from 0.95 to 0.96.

**Test.** `TestJobsThatEachSwingByTheBudgetReachFullSpeed`.

**On the large sites.** With this fix and the six that came with it, `halvard` is the same (0.9781, 0.57 U, no ballast, slowest job 0.95). `rough` keeps its 0.9438, no ballast and 0.79, and swings by 1.10 U where it swung by 1.15. So they were not run for each.
