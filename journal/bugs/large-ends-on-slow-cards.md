# Large jobs that ended together passed an operator's budget

**Found** among the known issues. All figures are simulated.

**How it showed.** Four jobs that each draw more than a budget of 9.5 kW end within seconds, on slow accelerators. Six seeds of 60 passed the budget, by up to 11%.

**Cause.** After the first ends, the ballast let the draw down to the band's bottom. The next end, or a few small jobs that rested together, then dipped from there before any write could act.

**Fix.** While ballast replaces such jobs, and for a minute after the last, the bottom is higher by a quarter of the budget (`ends.margin`). The worst of the 60 seeds was then 7.9 kW, but seed 166 of 200 came to 9.54 kW, since its first ends came together and gave no warning. So the least draws now allow for four ends at once, and not two. The worst of the 200 is 8.0 kW. Allowing for three gave 9.2 kW. Allowing for three or four on a site of one job broke `TestAJobThatSwingsByMoreThanTheBudgetReachesFullSpeed`, so the number is no more than the jobs that run.

**Cost.** Ballast goes from about 34% to 36% of the energy on that site. Goodput and the slowest job are the same. The least draws cost nothing that shows.

| what else was tried | worst of 60 |
|---|---|
| Least draws for four ends at once, with no higher bottom | 10.5 kW |
| A hand-over's margin of 0.45 | 11.9 kW |
| Both | 10.3 kW |
| A bottom that is higher by 0.15 at all times | 10.1 kW |

**Test.** `TestLargeJobsThatEndTogetherOnSlowCardsKeepAnOperatorsBudget` runs the seven seeds that broke.

**On the large sites.** With this fix and the six that came with it, `halvard` is the same (0.9781, 0.57 U, no ballast, slowest job 0.95). `rough` keeps its 0.9438, no ballast and 0.79, and swings by 1.10 U where it swung by 1.15. So they were not run for each.
