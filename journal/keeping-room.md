# Large jobs must start, and nobody knows when the small ones end

## The problem

Backfill schedulers keep room for the front job and lend it to jobs that will end in time. Training jobs here state no length, and many
never end. Keeping room strictly idles it for good behind a job that will never fit. Never keeping it starves every large job.

## Options

Only the last was built; the others fall to the argument beside them.

| | why not |
|---|---|
| strict order | one job too large for what the residents leave blocks the whole queue for ever |
| lend what is free now, keep what is freed later | after one round of small jobs it is strict order again |
| keep for a fixed time | starves a large job whenever jobs end more rarely than that |
| **keep while room grows; after a patience without growth, lend for twice as long as it was kept, then double the patience** | kept |

Measured in `internal/admit`: a job for half of a full site starts after 29 s under an endless stream of one-minute jobs, and after 281 s
at a lower priority. Among ten-minute jobs on eight nodes, one for three quarters of the site starts after 29 minutes. Behind a job that
never fits, the free half of a site stays over 60% used for an hour. The patience runs only while some job is really being kept out, so
a small job that arrives after an hour of quiet waits one second and not twenty minutes.

## What it costs

On 200 nodes of 8 under churn, one 1,024-accelerator job of 40 s drained the site to 40% before it started. The first run then refilled
the site within a second of its end, and swung by 3.08 U. A gang's nodes report their ends one by one, so the ramp still counted the
giant, and its swing, while the small jobs took its place. A gang now leaves the ramp with its first task. The refill takes about three
minutes, and the run's goodput fell from 0.84 to between 0.64 and 0.70. The same site with a backlog and no giant makes 0.96.

## Real run times undo it

The patience was tuned on jobs of a minute. Behind jobs of hours it ran out long before any room came free, and the room went to jobs that then held it for hours: an urgent job for half of
a site started after 12,248 s, with room free at 2,801 s. Replaying the Microsoft ITP trace (`tools/replay`), 133 to 351 jobs a week were passed with their room free, by up to 11 hours.
No patience mends that, since a job with no limit may run for ever. So room is now lent only to jobs that are sure to give it back, and gangs are even by default.

Each row is eight weeks of the trace, each on a site that the week overloads by a quarter. The waits are the means of the second week, in hours, for 1, 2–4, 5–8, 9–32 and 33–64 accelerators.

| design | shape | limits | in use | passed in a week; worst delay | waits |
|---|---|---|---|---|---|
| lend after a patience (0daf98e) | split | none | 99.6 to 99.8% | 133 to 351; 11.3 h | 13.3, 13.3, 11.8, 14.6, 20.4 |
| first come, first served | split | none | 99.4 to 99.7% | 0 | 16.0, 15.9, 12.0, 13.2, 16.2 |
| **keep the room** | split | none | 99.4 to 99.7% | 0 | 16.0, 15.9, 12.0, 13.2, 16.2 |
| **keep the room** | even | none | 93.6 to 96.8% | 0 | 22.2, 22.0, 16.6, 19.6, 23.8 |
| **keep the room** | even | true | 96.0 to 98.5% | 0 | 4.2, 7.0, 13.8, 17.6, 21.1 |
| **keep the room** | even | twice too long | 94.4 to 97.7% | 33 to 63; 5.0 h | 3.0, 4.0, 13.5, 20.3, 25.4 |
| fill holes on nodes unlikely to empty (360d1e8) | even | none | 95.6 to 97.6% | 8 to 31; 2.8 h | 7.4, 11.3, 15.0, 18.6, 22.6 |

The target was 97% in use with no job passed. Split jobs meet it in every week, and even ones with true limits in six of eight. **Even gangs with no limits miss it, in both designs.**

The trade-off is in that last case. A burst of one-accelerator jobs spreads over many nodes, and its stragglers keep each of them from being whole. Filling the holes passes the gang that waits,
and nobody knows which node will empty first. The guess took a job of age a to end within w with the chance w / (w + a), and filled a node whose chance of emptying was under a threshold. On the second week:

| threshold | 0.5 | 0.05 | 0.01 | 0.001 | 0.00001 |
|---|---|---|---|---|---|
| in use | 96.8% | 97.6% | 97.4% | 96.3% | 94.4% |
| passed | 20 | 22 | 16 | 20 | 15 |

It has the better mean waits, and it lost. No threshold brought the passes near 0, it reached 97% in only four weeks of eight, and it bounds nothing: the job that is passed is again at the mercy of jobs
that never end. Keeping the room gives a rule that fits in a sentence, and a user who gives a time limit gets the lost points back. A site where nobody will should look at that commit.

"Passed" counts jobs that started while the job was its user's oldest. Counting all later jobs, whenever they started, gives 236 to 955 a week for the old design, 0 with no limits now, and 229 to 1,211
with limits, since backfill protects only the front job.

### What it costs elsewhere

On 39 generated sites with arriving jobs and 8 of `scenarios/uneven`, goodput fell by 0.10 points in the mean. Four sites lost 0.8 to 1.7 points, and none gained over 0.3. On those four a large job now starts,
or starts sooner, where it used to be passed. On 12 nodes with jobs of up to a sixth of the site, use fell from 95.9% to 93.9%; with time limits it is 96.7%. That test now asks for 93% without limits, and 95% with.

A job that can never fit beside endless ones now stops every job with no limit behind it, where it used to cost a third of the room. Jobs with limits get through, for a tenth of its wait at a time, and an alert tells the operator.

### Wrong guesses

- I expected keeping all the room to cost 1 to 2 points, as whole nodes come free every few minutes. It costs 3 to 6: the idle holes are on the nodes that do not.
- One search, which ends jobs in the pool and asks the real placement, serves both backfill and preemption. With two urgent jobs, the second one's room went back to its victims, who were preempted
  34 times in a minute. Nothing is backfilled now from behind a job that has preempted.
