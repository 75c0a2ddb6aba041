# Breaking a lock with the least delay

**The problem.** 1,000 twins in step swing by 32 U, and must be under 1.5 U within 30 s, with telemetry 1.5 s late. Every second of delay is lost goodput. All figures are simulated; seed 1 unless said.

## Withholding against steering by levels

A job can lose a second at its floor in 1.5 s, or more gently at a slightly lower level. Both were built (91fc24a has both; `SPLAY_TUNE=within=K` spreads each delay over K times its length).
Goodput, and the swing from 30 s after a lock:

| K | `twins-locked` (slack cap) | `twins-harmonic` | `twins-lag` (no lock) | 400 twins locked under a cap of 52% |
|---|---|---|---|---|
| **withhold** | 0.9931, 0.77 U | 0.9769, 0.71 U | 0.9819, 0.41 U | 0.8504, 0.32 U |
| 3 | 0.9928, 0.77 U | 0.9768, 0.67 U | 0.9819, 0.49 U | 0.8516, 0.27 U |
| 8 | 0.9925, 1.52 U | 0.9768, 0.89 U | 0.9818, 0.50 U | 0.8499, 0.52 U |
| 20 | 0.9880, 16.3 U | 0.9757, 5.93 U | 0.9817, 0.65 U | 0.8395, 1.99 U |

Steering was expected to be nearly free under a tight cap. It gained 0.001 at best, because withheld watts go to other jobs as well. It is not even gentle on the site: speed is flat near the top, so a second
lost there takes four to five times as much energy off the draw as a second lost at the floor. Withholding stayed, and the other path was removed.

## Slots

Jobs can only fall back, so even slots are a queue on a circle: sort by phase, start where the queue is empty, and let each wait for the one ahead. The delay comes out at the bound, half the gap between clusters: 1.48 s for
one cluster of 3 s twins, 0.70 for two, 0.31 for five. Mending drift costs about 25 ms a job, far less than each has drifted, since jobs swap slots freely.

| even out above | `twins-lag` |
|---|---|
| 0.7 U | 0.9819, 0.41 U |
| **1 U** | 0.9819, 0.43 U |
| 1.4 U | 0.9816, 0.65 U |
| never | 0.9809, 0.92 U |

Evening out pays for itself, as an even cohort leaves the allocator less to shave.

Cohorts of related periods are not merged. Each is made flat, and flat ones add up to flat: sweeps of 2, 3 and 4 s locked together came to 0.47 U.

## What the whole stack showed

The planner passed against a job-level fleet at once. On the real agents and allocators it went wrong in five ways.

| seen | cause | cure |
|---|---|---|
| Evening out ran every 8 s and never converged. | The agent released a job no sooner than one actuation after its start, so every delay under 33 ms came out as 33 ms. | The release is timed ahead, like any other raise. |
| After two clusters were scattered, 3.8 U stayed for minutes, while the planner saw 1.3. | Each cluster was on its own feeder. The least delay gave each half of the circle: flat for the site, and a lock for each feeder. | Each feeder's jobs get a whole circle. 0.7 U, for twice the delay. |
| 181 of 1,000 twins were scattered a second time, at 1.1 s each. On another seed the same broke the promise a minute into the run. | A lock slows twins unequally, and the cohort split by period. An arc of a flat cohort looks like a lock. | Jobs are grouped by their best recent speed, and cohorts that run at one period are joined. |
| A second round turned 0.2 MW into 1.1. | It used periods measured during the lock, 5% too long. | A finding must stand for a period after the last plan has landed. |
| Jobs of 12 s were still at 12.7 U after 30 s. | A round of evening out held the planner up; the lock showed only at the next start; and delays waited for the start after that. | A far worse ripple overrides a plan, long phases report their end, and a deep lock is withheld at once. 0.6 U. |

A job with the hook was meant to wait in it, but the limit came down first and the wait never happened. With that mended, hooked twins that pause every second cycle went from 0.8 to 1.8 U to 0.6 to 0.7.

## Checkpoints taken together

A sweep that starts in step also checkpoints in step, however well its cycle is scattered. `uneven/checkpoints` stayed at 3.7 U for the whole run.

| option | result |
|---|---|
| wait for the second pause to learn the period, then use even slots | The second pause breaks the promise. On another site the delays, 22 s a job, came at 161 s. Worse, a rare pause never counted in a job's swing, as that needed two deep troughs in eight, so the planner saw 0.8 U for 3.7. |
| **act on the first, with the time watched standing in for the period; a few shifts, a pause apart** | 1.6 to 2.2 U on three seeds, and goodput rose from 0.983 to 0.987. The other site went from 3.3 U to 1.4 to 1.9, and from 0.736 to 0.778. |

With k shifts the mean delay is (k − 1) ÷ 2 pauses, against k ÷ 2 for even slots. The price is that a pause which would never have come again, such as a storage stall, is spread too.

Not solved: 400 jobs that pause together for 4 s in every 34, a dip of 13 U, still swing by 8 to 9 U until about 100 s. Their 10 s of delay each cannot be fitted in before the next pause without a dip of its own.

## Orders while power returns

As power returns from the floor, unlike jobs are briefly in step, and the planner delays them by 0.1 to 0.7 s once. On `halvard` that costs nothing measurable (0.9784 with and without a planner). On a site four times
the size it cost 0.0008 over the 40 s after settling, and the slowest job ran at 0.86 against 0.93. Two cures were tried and dropped before they were committed.

Those orders also all began in the same instant, which made a dip of over 1 MW on `blackout` and a rise of 4.2 MW a second out of it. That was first blamed on a change of allocator.
Only a cohort that ripples by over 2 U now begins at once.

| option | result |
|---|---|
| Leave a cohort of unlike periods alone unless the measured draw ripples. | It removed the cost, but held up the plan for 12 s twins (5.4 U). Applied only at the moment of planning it gained nothing, and twins on sensors with a 1 s mean, which hides the ripple, reached 3.5 to 3.9 U. |
| Let no job wait longer than the longest wait in turn. | Twins on such sensors went from 1.3 U to 3.3 in one run. |

## The rules and figures at bf03b58

| finding | action |
|---|---|
| The cohorts together vary 1.7 times as much as by chance. | The worst are scattered. |
| A cohort's feeders swing against each other. | It is scattered. Watts are pooled by feeder, so each feeder with 32 or more of its jobs is made flat by itself. |
| One cohort ripples by more than U, through drift, new jobs or chance. | It is evened out, for at most 0.25% of its time in the long run. |
| Jobs that pause rarely, as for checkpoints, have paused together and made a dip of over 2 U. | After that first pause they are put in the fewest shifts that keep it under 1.6 U. Each shift waits a pause longer than the last, and few wait at once. |
| They have paused once, and came out of it much closer together than they went in. | Nothing but scattering their cycles. That was a stall, and is not expected again. |
| They have paused together, but ballast kept the swing within its budget. | They get only as many shifts as cost no more energy than the ballast has burnt so far: two after the first pause, and more after later ones. |
| The last 10 s of draw have a line of over 1.2 U, with a period under 2.5 s, that the known rhythms do not explain. | The jobs with no known rhythm get delays spread evenly over two of those periods. This breaks a lock whose exchanges are too brief for the sensors. It is done at most four times in a row, and after that for 2% of the time. |
| The plan would not halve the ripple's variance. | Nothing. |
| Reports are over 15 s, or 30 periods, old. | Nothing: the loop shows as backed off. |

If the operator sets a swing budget, a third of it takes the place of U for pauses, and for ripples too if it is less than U.

A finding must stand for a period before it is acted on, since a lock shows in each job's report only at its next edge. If nearly every report shows it, 5 s is enough. A job has a credit of three cycles of delay,
which refills at 2% of the time. That is the most that a planner which is misled, or not obeyed, can cost it.

All on simulated accelerators. The results have the scenarios' goodput and swing.

| what | figure | how |
|---|---|---|
| a lock of 96 twins of 3 s on real processes, telemetry lagging 1.5 s | from 188 kW to 7 kW (0.24 U) in 15 s | `splay bench` of 24 nodes, with a `lock` event |
| what breaking a lock costs each job | half the gap between clusters, once | `go test ./internal/power/scatter` checks it within 15% and 0.1 s |
| a round of planning at 30,000 jobs | 12 ms | `go test ./internal/power/scatter -bench Plan`, AMD EPYC |

## Sources

1. E. Choukse et al., [Power Stabilization for AI Training Datacenters](https://arxiv.org/abs/2508.14318), 2025.
2. M. K. S. Yeung and S. H. Strogatz, [Time Delay in the Kuramoto Model of Coupled Oscillators](https://arxiv.org/abs/chao-dyn/9807030).
3. [Cluster Synchrony in Systems of Coupled Phase Oscillators with Higher-Order Coupling](https://arxiv.org/abs/1107.1511), arXiv:1107.1511.
4. P. S. Skardal, [Stability Diagram, Hysteresis, and Critical Time Delay and Frequency for the Kuramoto Model with Heterogeneous Interaction Delays](https://arxiv.org/abs/1707.02249).

Each is cited for what its abstract states.

## The rules in detail, as of 0.6.0

A stall is never taken for a rhythm, however often it recurs, if it caught the jobs at different times.

While ballast holds the draw up, jobs take turns at computing slowly, so that the others can make up for them. A lock of thousands of jobs can then take a minute to break.

Jobs that take a rare pause together, such as a checkpoint, are put in shifts. Each shift waits one pause longer than the last, as far as the swing needs. That can be more than the credit only once the swing has passed its budget. Until then, ballast fills the pauses that the credit cannot part. Jobs that take turns lose nothing.
