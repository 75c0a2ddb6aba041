# Large jobs that ended together passed an operator's budget

**Found** among the known issues. All figures are simulated.

**How it showed.** Four jobs that each draw more than a budget of 9.5 kW end within seconds, on slow accelerators. Six seeds of 60 passed the budget, by up to 11%.

**Cause.** After the first ends, the ballast let the draw down to the band's bottom. The next end, or a few small jobs that rested together, then dipped from there before any write could act.

**Fix.** While ballast replaces such jobs, and for a minute after the last, the bottom is higher by a quarter of the budget (`ends.margin`). The worst of the 60 seeds is now 7.9 kW.

**Cost.** Ballast goes from about 34% to 36% of the energy on that site. Goodput and the slowest job are the same. Nothing changes until a job has ended.

| what else was tried | worst of 60 |
|---|---|
| Least draws for four ends at once, and not two | 10.5 kW |
| A hand-over's margin of 0.45 | 11.9 kW |
| Both | 10.3 kW |
| A bottom that is higher by 0.15 at all times | 10.1 kW |

**Test.** `TestLargeJobsThatEndTogetherOnSlowCardsKeepAnOperatorsBudget` runs the six seeds that broke.
