# Scenarios that the tuning never saw

## The problem

Every default was tuned on fourteen scenarios, nearly all of them full sites whose jobs never end. The ten files in `scenarios/uneven/`
were written afterwards, without reading the control code, and none was changed after its first run.

## First results

At 083e512, simulated, measured by the independent checker of the records. The swing is what is left after the allowances, and must be under 3.

| scenario | goodput, seeds 1 to 3 | `static` | swing in U | `static` | promises |
|---|---|---|---|---|---|
| cap-cut | 0.875, 0.878, 0.865 | 0.842, 0.846, 0.831 | 1.92, 1.64, 1.92 | 1.9 to 2.7 | held |
| checkpoints | 0.982, 0.983, 0.984 | 0.982, 0.982, 0.982 | 3.64, 3.54, 3.34 | 3.9 to 4.3 | **swing broken** |
| churn | 0.972, 0.970, 0.969 | 0.945, 0.945, 0.943 | 0.62, 0.59, 0.64 | 1.6 to 1.9 | held |
| faults-in-churn | 0.963, 0.961, 0.962 | 0.947, 0.946, 0.946 | 0.65, 0.59, 0.69 | 1.8 to 1.9 | held |
| hopper | 0.975, 0.972, 0.972 | 0.957, 0.956, 0.956 | 1.11, 1.17, 1.38 | 1.6 to 1.8 | held |
| long-and-short | 0.924, 0.924, 0.919 | 0.883, 0.883, 0.882 | 0.55, 0.60, 1.10 | 2.5 to 2.5 | held |
| production-mix | 0.974, 0.976, 0.976 | 0.949, 0.950, 0.950 | 0.61, 0.63, 0.64 | 1.7 to 1.8 | held |
| related-sweeps | 0.982, 0.982, 0.982 | 0.951, 0.951, 0.951 | 0.34, 0.49, 0.40 | 11.6 to 11.6 | held |
| shift-change | 0.792, 0.793, 0.794 | 0.870, 0.869, 0.869 | 3.64, 3.50, 3.23 | 8.4 to 8.6 | **swing broken** |
| skewed-users | 0.914, 0.921, 0.918 | 0.900, 0.895, 0.892 | 0.94, 0.58, 0.56 | 0.8 to 1.1 | held |

Two of ten broke the swing promise. After them came generated scenarios of 200 to 1,000 nodes with random fleets, devices and faults, some of them
infeasible. Before any fix 15 of 149 broke a promise; at e0ab02b, 6 of 100 new ones did, all of the kinds in the last table.

## What was wrong

**A mass cancellation** (`shift-change`). The draw fell by 7 U within the very tenth of a second in which the jobs still count as running,
so no allowance covered it, and the refill then took six minutes. Cancelled jobs now stop in turn, within 10 s, and are replaced before a
dip opens: 0.79 and broken became 0.90. The work that they do while they linger counts as goodput, and is 0.006 of that.

**A cap cut that never came into force.** Each limit rounds up by a thousandth of a watt, so a feeder of 2,400 accelerators that all wanted
more sat 2 W over its share, and the recount waited for those 2 W for ever. It took jobs that use all they get, and hit 7 of 60 such cuts.
An overdue recount now aims under its share, by 2% of the nodes' range. I first suspected the controllers that had been wiped earlier in that run.

**A sweep that takes its rare long pause together** (`checkpoints`) was never spread on the long period. It now is, after the first pause.

**The ramp was slow and unsafe at once.** Every start lifted its line, so a burst waited while the running jobs sat on the flat top of the speed
curve. And a line near the jobs' natural draw damps little, so wobble ate the allowance. Mean goodput on 36 generated ramps of 100 to 200 nodes:

| | 18 bursts | 9 empty sites | 9 under churn | worst swing |
|---|---|---|---|---|
| each start lifts the line (20eb735) | 0.896 | 0.453 | 0.870 | 3.09 U |
| starts share the line first, one U in 2 s; a new leader assumes that the draw was rising | 0.933 | 0.642 | 0.882 | 2.91 U |
| the same, one U in 1 s | 0.934 | 0.652 | 0.883 | 2.80 U |
| one U in 1.5 s, and the largest job first on a half-empty site | 0.933 | 0.695 | 0.882 | 2.56 U |
| the same, rising by 2.5 U a minute in place of 2.2 | 0.934 | 0.700 | 0.882 | 2.63 U |
| no sharing while the minute's allowance is overspent | 0.933 | 0.630 | 0.882 | 2.82 U |

The fourth was kept, with one more check: a start on a feeder that has nothing to share lifts that line after all, and must fit the allowance.
That costs 0.02 on empty sites. Without it a flood of one-accelerator jobs reached 3.6 U. The last row was my wrong guess that starting less
must be safer: starts widen U and tighten the line. Also tried, to no gain: four free starts in place of five, counting the U that a job brings,
and assuming that few jobs always pass their line. The variants were a line or two each, and were not committed.

On 36 more ramps, run only once the design was fixed: bursts went from 0.895 to 0.920, empty sites from 0.341 to 0.534, churn from 0.921 to 0.931,
and the worst swing from 3.2 to 2.54 U.

**Nodes that lost power came back empty**, so their jobs went through the ordinary ramp. Gentle jobs were still rising after the outage's half
minute, and swung by 5.4 to 7.7 U. Those nodes now refill as after any outage: with half of a site off for 15 s, 0.72 became 0.94, at 1.2 U.

**Edges too faint to see, under a cap that never binds**, were left alone, and chance swung the site by 3.2 to 3.4 U. Such jobs are now clipped
a little: 1.4 to 2.0 U, for half a point of goodput.

## Results after the fixes

At 864c70f. The files have now been seen, so these are no longer held out.

| scenario | goodput, seeds 1 to 3 | `static` | swing in U | `static` | promises |
|---|---|---|---|---|---|
| cap-cut | 0.875, 0.877, 0.865 | 0.842, 0.846, 0.831 | 1.74, 1.40, 2.09 | 1.9 to 2.7 | held |
| checkpoints | 0.985, 0.987, 0.987 | 0.982, 0.982, 0.982 | 2.18, 1.76, 1.83 | 3.9 to 4.3 | held |
| churn | 0.972, 0.971, 0.968 | 0.945, 0.945, 0.943 | 0.64, 0.69, 0.66 | 1.6 to 1.9 | held |
| faults-in-churn | 0.962, 0.960, 0.962 | 0.947, 0.946, 0.946 | 0.59, 0.60, 0.82 | 1.8 to 1.9 | held |
| hopper | 0.972, 0.970, 0.970 | 0.957, 0.956, 0.956 | 1.10, 1.15, 1.24 | 1.6 to 1.8 | held |
| long-and-short | 0.920, 0.921, 0.920 | 0.883, 0.883, 0.882 | 0.66, 0.74, 0.70 | 2.5 to 2.5 | held |
| production-mix | 0.973, 0.976, 0.976 | 0.949, 0.950, 0.950 | 0.56, 0.60, 0.56 | 1.7 to 1.8 | held |
| related-sweeps | 0.982, 0.982, 0.982 | 0.951, 0.951, 0.951 | 0.42, 0.52, 0.45 | 11.6 to 11.6 | held |
| shift-change | 0.898, 0.898, 0.898 | 0.870, 0.869, 0.869 | 1.43, 1.41, 1.58 | 8.4 to 8.6 | held |
| skewed-users | 0.916, 0.922, 0.919 | 0.900, 0.895, 0.892 | 0.70, 0.56, 0.67 | 0.8 to 1.1 | held |

## What still breaks

| case | seen | avoidable? |
|---|---|---|
| a sweep's first shared long pause comes after the settling time | up to 7 U | no: nothing foretells it |
| most of the site pauses together for 15 s, a second time | 3.5 to 8 U | in principle, at several pauses of delay for each job |
| a large job with a gentle swing ends, and is over 3 U by itself | 3.6 U | no: the draw falls within the last tenth of a second in which it counts as running |
| hundreds of jobs of one length end within a second or two, with a queue behind them | 4 to 8 U | yes, and since mended: see [the ramp](line-and-ramp.md) |
| a full site of 16-accelerator jobs on nodes of 20 | 1.6 times the fewest nodes | no: that is the least possible |
| jobs with a period of 20 s start in step, and are judged after three cycles | 3.6 to 19 U | hardly: learning and spreading take five or more |
| the first half minute of an empty site, when one large job starts among small ones | 1 run in 108, 3.2 U | yes |

## Where the swing promise broke at bf03b58

With ballast, these cases are known:

| case | swing seen |
|---|---|
| A stall of every job leaves like jobs in step, and the draw dips at the ends of their next cycles. Of 100 small sites with one or two stalls and a controller's fault in the first, 8 broke the promise. | 3.05 to 4.5 U |
| The draw dips as a stall ends, on a site of jobs with gentle swings. | 4.4 U |
| A sweep of large jobs with gentle swings starts, and their swings are overestimated. | 3.6 U |
| Slow jobs are in step on a site of 50 small feeders. | 3.2 U |

A site without ballast must also expect these cases, since no limit can stop a fall.

| case | swing seen |
|---|---|
| Many jobs take a long pause together for the first time. Nothing foretells it. | up to 9 U |
| Most of a site takes a pause of 15 s together again, before it has been spread. | 3.5 to 8 U |
| Jobs with a period over about 10 s are in step. Learning and spreading them takes five cycles, which is more than half a minute. | 3.5 to 19 U |
| One large job with a gentle swing ends, and its draw is over 3 U by itself. | 3.6 U |
| Shared storage stalls every job. | the whole of the jobs' swing |
