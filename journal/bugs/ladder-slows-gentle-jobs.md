# The ladder slows jobs whose swing is too small to widen the band (regression of 313bd43d; speed only)

An independent tester (a model) found it, and its report follows. [The fix](#the-fix) comes after that. Figures are simulated unless it says otherwise.

Trigger: gentle or steady jobs are floored before their swings were seen (a cut in their first second, or new agents), and power returns. Rare: a cut after 100 s is as on 35a30e8c.

12 nodes, 24 jobs of 4, the 16 minutes after the return. Each cell is goodput / goodput of the last 2 minutes / slowest job.

| exchange_w | 35a30e8c | 58a96282 |
|---|---|---|
| 2000 | 0.62 / 0.79 / 0.57 | 0.50 / 0.60 / 0.34 |
| 1850 | 0.64 / 0.81 / 0.58 | 0.51 / 0.61 / 0.35 |
| 1600 | 0.66 / 0.82 / 0.59 | 0.68 / 1.00 / 0.45 (behind for the first 10 minutes) |

At 1200 W the ladder wins clearly. With `Ladder: 0` patched in, 1850 W is 0.64 / 0.81 / 0.58 again (the loss shows on 2 of 2 seeds).

Cause: level/ladder.go, `hidden := was > 0 || ...`: once up, the ladder stays for the whole climb, even when the lifted jobs showed a swing under what the budget assumes. The watts go to the flat top of a few curves while the rest sit at their floors.

A mend to try (untested): let it down once a few jobs have shown their whole swing, and that would not widen the least budget.

Leads from the same sites, not the ladder's doing: seed 3 at 1850 W passes 3 U on the way up (4.7 U; 4.3 with no ladder). With 22 steady jobs of 4 and 4 default jobs of 2, cut to 60 kW from 100 to 210 s, the rise is 3.2-3.35 U on 2 of 8 seeds (35a30e8c: 1 of 8).

## The fix

The ladder is given up for the rest of a climb once two lifted jobs have shown their whole swings, if those are under 0.15 of the way from floor to peak.

| exchange_w | goodput | slowest job | swing |
|---|---|---|---|
| 2000 | 0.60 | 0.54 | |
| 1850 | 0.61 | 0.54 | 1.9 U |
| 1600 | 0.69 | 0.47 | 2.4 U |
| 1200 | 0.93 | 0.77 | 2.4 U |

Ballast is at most 0.01%. The first two rows are still about 0.03 under a site with no ladder, which is the price of finding out. A mixed site whose first two jobs are gentle climbs as it did with no ladder. The test is `TestTheLadderDoesNotSlowGentleJobs`.

**On the large sites.** With this fix and the six that came with it, `halvard` is the same (0.9781, 0.57 U, no ballast, slowest job 0.95). `rough` keeps its 0.9438, no ballast and 0.79, and swings by 1.10 U where it swung by 1.15. So they were not run for each.

## The swing on the way up

An independent tester (a model) found that the test's site passes 3 U on 8 of seeds 1 to 13, by up to 8.9 U. Of seeds 1 to 20, 12 break, where 9 did before, and 8 do if the ladder is never given up. So this fix makes that likelier, while it takes the mean goodput from 0.57 to 0.71 and the slowest job from 0.37 to 0.63. The breach was not traced, and was found too late for a mend to be tried. `TestVeryGentleJobsRiseFromTheirFloorsWithinTheSwing` shows it.
