# The ladder slows jobs whose swing is too small to widen the band (regression of 313bd43d; speed only)

This bug is open, and `TestTheLadderDoesNotSlowGentleJobs` shows it. An independent tester (a model) found it, and its report follows. Figures are simulated unless it says otherwise.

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
