# A band that narrows where its margin is too small

All figures are simulated. A cell gives the goodput, the swing, the ballast and the slowest job.

**The problem.** Three of 904 generated sites swung by 3.01 to 3.05 U. The band takes a fixed 0.84 of the budget, and leaves the rest for dips that are quicker than ballast. A wider margin everywhere would burn more than the mean site may.

**The design.** A feeder remembers how far its draw has gone under the bottom that it asked for, and narrows its band by that.

| change | seed 840163, on four seeds of its own | 36 generated sites that burn |
|---|---|---|
| none | 0.893, 2.97 to 3.27 U, 3.3%, 0.95 | 0.9269, at most 2.97 U, 0.348%, 0.963 |
| The top is lowered by the undershoot. | 0.892, 2.94 to 3.18 U, 3.1%, 0.95 | 0.9268, 2.94 U, 0.359%, 0.963 |
| The bottom is also raised by half of it. | 0.892, 2.91 to 3.14 U, 3.3%, 0.95 | 0.9269, 3.00 U, 0.361%, 0.963 |
| The band narrows by twice what passes 0.03 of the budget, and its highest top by as much. | 0.893, 2.64 to 2.94 U, 4.2%, 0.95 | 0.9269, 2.64 U, 0.398%, 0.963 |
| By what passes 0.02, and the top by twice that. | 0.892, 2.81 to 3.06 U, 3.6%, 0.95 | 0.9269, 2.81 U, 0.368%, 0.963 |
| Chosen: by twice what passes 0.05, and the top by twice that. | 0.892, 2.77 to 3.07 U, 3.8%, 0.95 | 0.9269, 2.77 U, 0.376%, 0.963 |

The fourth row would take the mean site from 0.18% to about 0.205%, which is too much. Seed 840163 stays near the line because its nodes overestimate U by 8%: its largest job dips under its exchange. On 20 seeds of large jobs that dip briefly, the means went from 0.997, 2.81 U, 3.3%, 0.968 to 0.989, 2.57 U, 3.0%, 0.961.

Four mistakes were mended after those runs.

- A band that was putting ballast out narrowed too, and so came down more slowly.
- The top fell in the middle of a dip. A lower limit acts sooner than ballast, so the dip deepened and the top fell again: 3.29 U, where the same run now swings by 2.88.
- A band passed for climbing whenever it was filled above its bottom, and lost its narrowing just before a dip.
- Under an operator's budget of less than one job's swing, every edge is an undershoot. The fault search found a feeder that stayed at half of its watts, so only the default budget narrows.

## Four other causes, found on the way

| symptom | cause and fix | before | after |
|---|---|---|---|
| A sweep with long cycles swung in its second minute. | Nodes held a least draw back until 0.4 s before a foreseen end, and every job ended sooner. They now write it a twentieth of a cycle earlier. Never holding it back did no better. | 0.859, 5.31 U, 7.5%, 0.83 | 0.859, 2.60 U, 7.6%, 0.83 |
| The draw jumped when a slow network recovered. | Nodes on their allocations ignore the market's shifts, which so drifted to their bounds. They are now 0 there. | the worst of three seeds: 0.949, 4.21 U, 5.6%, 0.90 | the worst of eight: 0.973, 2.57 U, 0.2%, 0.93 |
| Ten small feeders passed a set budget on a curtailment's ramp. | Each let its dips go, trusting them to cancel. That trust now ends as the site's swing goes from 0.7 to 0.85 of the budget. From 0.55 to 0.7 gave 0.870, 0.86, 2.6%, 0.86. | 0.892, 1.11 budgets, 0.2%, 0.89 | 0.882, 0.91 budgets, 1.5%, 0.88 |
| Two stalls still passed for a rhythm, on 3 seeds of 36. | Thirteen jobs made a cohort of their own, and had been caught too close together to tell. A cohort that was released with a stalled one now counts as stalled. | | |

## A narrow band still climbs slowly

These sites have their caps doubled under an operator's budget. A cell gives the goodput of the last two minutes, and the ballast. Single runs swung by 0.8 to 1.25 budgets in every row but the first, which had 0.9 to 1.1.

| the fill | 4 nodes | 8 | 40 |
|---|---|---|---|
| half a budget under the top | 0.891, 9.1% | 0.887, 7.9% | 0.917, 6.2% |
| chosen: the same, plus the undershoot | 0.924, 11.4% | 0.929, 10.7% | 0.923, 8.1% |
| 0.35 under it, plus the undershoot | 0.937, 12.4% | 0.933, 12.0% | 0.938, 11.6% |
| and up to 0.3 under the anchor | 0.954, 13.8% | 0.951, 12.9% | 0.935, 11.5% |

The row's test asks for 0.97. Its site comes to only 0.95 after twenty minutes, since each job swings by more than the budget. In those twenty minutes it also passed the budget by up to 2.3 times, before the feeders' trust in each other was bounded. [Sealing](../docs/concepts/corridor.md) is the default for such a site.

[A later change](coarse-feeders.md) found the causes, and the test passes.
