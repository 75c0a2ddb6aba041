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

Measured in `internal/cluster/admit`: a job for half of a full site starts after 29 s under an endless stream of one-minute jobs, and after 281 s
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

## One job stops the queue

The strict rule had the fault that the first table gives for strict order. Four endless jobs held half of 8 nodes, a job for 5 nodes waited, and none of 400 half-minute jobs behind it ran in an hour.
The judge missed it, since it asked only whether *every* waiting job would fit. Two tests had been eased to let the rule in: one was deleted, and 95% had become 93%. Both are back.

At first that site looks just like one whose jobs are about to end, and a borrower of half a minute just like one of four hours. Only time tells them apart, so any rule trades idle room against passing.

| option | outcome |
|---|---|
| preempt the borrowers | Not built: their users did not allow it. |
| predict each job's length from its user's last ones | Not built. Short trials and then the real run is the commonest pattern there is, and a first loan is still a guess. |
| never lend more than would leave the job room once its blockers end | Not built: a job for the whole site would still stop the queue. |
| **stall**: after 10 minutes in which no blocker ends, lend a part that grows to all over 10 more | kept |
| **slack**: lend what the job would not need whichever blocker ends first | kept. It is what lets the restored test's small job start within 2 s |
| **brisk**: lend in the first seconds of a wait, if the site turns over fast | kept. It alone mends the tiny site |

Each row is the eight weeks of the trace again, with no time limits, and each rule by itself. All is simulated.

| rule | even: in use | passed in a week; worst delay | split: passed; worst delay |
|---|---|---|---|
| strict | 93.6 to 96.8% | 0 | 0 |
| slack | the same | 0 | 0 |
| brisk, for 5 s | 93.2 to 96.8% | 0 to 3; 0.8 h | 0 |
| stall, with a fixed first patience | 94.1 to 97.5% | 3 to 16; 2.7 h | 3 to 20; 1.1 h |
| all three | 93.9 to 97.3% | 4 to 13; 4.4 h | 3 to 20; 1.1 h |
| **all three, with more patience where under a quarter of the site is idle** | 93.8 to 96.8% | 0 to 5; 5.6 h | 0 to 1; 3 minutes |

So "no job is passed" is given up: 21 jobs in eight weeks are, where the first design passed 133 to 351 a week. On a busy site a lull of ten minutes is common and idles little, which is why patience
had to follow the idle share. On the 12 nodes, brisk for 3, 5 and 10 s gives 95.6, 95.9 and 97.0%, from 93.9%. Applied on large sites too, it took 500 nodes of odd sizes from 98.55% to 98.48%, so it needs 2% of the site idle.
With split jobs, the first seed of four churning scenarios has the same goodput as before, to four digits.

A wait belongs to the job and not to the front, or an urgent job every few minutes would restart the clock for ever. Borrowers' ends are no progress until the job would fit but for them. Then they become its blockers, and
its patience grows by half of its whole wait, so it comes to outlast any jobs that end.

## Claims

"Nothing is backfilled from behind a job that has preempted" stopped the whole site for a grace period of 30 minutes, and preemption stopped at the first job that could not make room, whatever its model.
Each job that preempts now has a claim on the pieces that it will take, and only those are kept. A job that cannot make room closes only the nodes that it could use.

A random mix of models, priorities, limits and grace periods then showed one more fault. A short job that was backfilled into claimed room counted as in the way, and was preempted seven times in 14 s.
Over 150 seeds of that mix, two jobs that had preempted missed their grace period, each because a job ahead of it took the room or the watts.

## Waiting for a job of the same size

Of 1,000 generated sites, 30 scored over 0.005 under a static cap, and 22 of those only because room was kept. The static cap's scheduler never keeps any. On such a site a job of the largest size usually starts in the end
because another of that size ends, and the small holes that were gathered for it meanwhile served nothing.

So for its first five minutes in the queue, a job keeps no room against its own priority if some running job is as large as itself, and small jobs end too slowly to free what it lacks within 20 s.
On the 129 sites where a large job waited, those over 0.005 under a static cap went from 18 to 3. I took those three for bad luck, but they were a fault: a gang's nodes come free one by one,
and small jobs took the first of them while the gang still counted as running. With that mended there are none. Keeping the room whenever the lack would be freed within a minute had the same mean, and twice as many sites under.

Those runs last five minutes, so part of that gain is only a cost put off. To see how much, I ran the queue alone, with the first form of the rule, for an hour on 30 such sites, with jobs of 3 to 25 minutes. Each cell is before and after.

| load | in use: first five minutes | the other 55 | mean wait of the largest jobs | of the others |
|---|---|---|---|---|
| 0.85 | 82.52%, 82.56% | 87.04%, 87.08% | 60 s, 99 s | 35 s, 22 s |
| 0.95 | 91.25%, 91.74% | 95.34%, 95.50% | 143 s, 207 s | 117 s, 82 s |
| 1.10 | 95.48%, 96.04% | 97.77%, 98.06% | 394 s, 422 s | 329 s, 301 s |

About half of the gain lasts, and the largest jobs pay for it with a minute. The 99th percentile of their wait moves by under 30 s. On a site with a long backlog little changes, since the five minutes count from submission:
in four weeks of the trace, 12 jobs are passed where 15 were.

## What even placement costs

A scenario's jobs may be split over nodes in any way, as the comparison policies place them. A user's job has the same number of accelerators on each node unless it asks otherwise, and `"even": true` gives a scenario's group that.
Even gangs leave gaps: a job of 16 on a node of 20 leaves four accelerators that only small jobs can use. These goodputs are of commit 307cc14, and every promise held. The first three have nodes of 20.

| | `halvard` | `churn` | `shift-change` | `production-mix` | `skewed-users` |
|---|---|---|---|---|---|
| split | 0.978 | 0.969 | 0.898 | 0.973 | 0.923 |
| even | 0.846 | 0.867 | 0.740 | 0.951 | 0.886 |

## Keeping only the emptiest nodes

With even gangs, keeping every free accelerator cost 2.5 points on `production-mix` and 3.3 on `skewed-users`, as much as power control gains on `halvard`. A trial that kept only as many nodes as the gang needs, the emptiest first, took them from 0.951 to 0.972 and from 0.888 to 0.898.
It is close to the rule that lost above, and has the same fault: if a job on the emptiest node never ends, the gang never starts. A planted bug of that kind starves a job in the seeded search.

So the nodes that are kept double each time that other jobs have passed the gang by eight times its size, or an eighth of the site. In the end that is the old rule. I count starts and not time, because no one span suits both a scenario of minutes and a trace of days.

| rule, simulated | `production-mix` with even gangs: goodput | slowest job | swing | ballast | the trace, eight weeks: in use |
|---|---|---|---|---|---|
| keep all | 0.955 to 0.958 | 0.91 | 1.0 to 1.2 U | 0.03% | 93.5 to 96.8% |
| the emptiest, never more (three tuning seeds) | 0.973 to 0.976 | 0.91 | not noted | 0.03% | not run |
| **the emptiest, doubling** (six fresh seeds) | 0.972 to 0.975 | 0.90 to 0.91 | 0.85 to 1.03 U | 0.03% | 96.0 to 97.6% |

I expected the doubling to cost a part of the gain. On the three tuning seeds it changed no digit, whether its step was an eighth of the site or a half.
In the trace's second week, 22 jobs are passed where 4 were, and yet every size waits less: 10.2, 15.0, 14.3, 17.6 and 19.7 hours, from 21.5, 21.4, 16.5, 19.4 and 23.3. To judge by passes was the mistake.

What is given up: the jobs that pass a gang may themselves never end, and may take the nodes that would have come free for it.

## Room for the second in line

A job with `--nodelist` can be at the front for as long as one other job runs, and a stalled job for ever. No room was kept for the gang behind either, so small jobs passed it for all that time.
Room is now kept for the next few kinds of job too. My first rule kept it behind a stalled job for any gang, and a second job that could never fit then idled the site again: two older tests failed. It is kept only for a gang that the borrowers alone hold up.

## The queue's figures

These were measured at or before bf03b58, and not since.

From one shared 32-core AMD EPYC machine. "The target" is 50,000 nodes with 30,000 running and 100,000 queued jobs of 1,000 users.

| what | figure | command |
|---|---|---|
| one job's submission, placement and end on 50,000 nodes, with 1,000, 16,000 and 100,000 queued | 54 to 77, 70 to 89 and 66 to 105 µs, with the machine busy | `go test -run - -bench Turnover -benchtime 50000x ./internal/cluster/admit` |
| freezing the state at the target, which is all that a snapshot or a read costs the controller's loop | 1.1 µs | `go test -run - -bench . ./internal/cluster/state` |
| encoding that snapshot, and decoding it | 0.21 s, 0.56 s | the same |
| a page of 1,000 jobs | 0.16 ms | the same |
| the reasons of 1,000 jobs | 0.53 ms | `go test -run - -bench . ./internal/cluster/controller` |
| a submission at the target, the CPU of three controllers together, without network or disk | 32 µs | the same |
| taking the lead at the target | 59 ms | the same |
| a controller's live heap at the target, without its lease plane | 177 MB | the same |
| accelerators in use under a standing backlog of mixed sizes, on 400 to 500 nodes (simulated) | 98.6 to 99.1%, on 1.39 to 1.43 times the fewest nodes | `go test -v -run Churn ./internal/cluster/admit` |
| the wait of a job for half of a full site, under an endless stream of one-minute jobs (simulated) | 29 s, or 281 s at a lower priority | `go test -v -run EndlessStream ./internal/cluster/admit` |
| accelerators in use on 12 nodes, with jobs of up to a sixth of the site (simulated) | 95.9%, or 96.7% with time limits | `go test -v -run Churn ./internal/cluster/admit` |
| the wait of an urgent job for 16 accelerators on a full site, whose victims use all of a grace period of 20 s | 20.4 s | `splay up` |
| jobs that finish, with three retries each, when one node in four of 100 fails every job (simulated) | 2,000 of 2,000 | `go test -v -run OneNodeInFour ./internal/cluster/admit` |

### A replayed week

This is simulated: the second week of the Microsoft ITP trace (ElasticFlow, ASPLOS 2023, MIT licence), 8,573 jobs with their real run times, on 93 nodes of 8, which it overloads by a quarter.
A job counts as passed if it would have fitted, but for jobs that started while it was next. The command is `go run ./tools/replay FLAGS cluster*.csv`.

| jobs | flags | in use during the backlog; over eight weeks | passed | mean wait in hours for 1, 2–4, 5–8, 9–32 and 33–64 accelerators |
|---|---|---|---|---|
| even, with no time limits | | 94.4%; 93.8 to 96.8% | 4 | 21.5, 21.4, 16.5, 19.4, 23.3 |
| even, with true limits | `-limits 1` | 98.5%; 96.0 to 98.5% | 0 | 4.5, 6.0, 13.9, 18.0, 21.7 |
| even, with limits twice too long | `-limits 2` | 96.3%; 95.3 to 97.4% | 48 | 2.5, 3.6, 13.7, 20.2, 25.7 |
| split, with no limits | `-split` | 99.4%; 99.4 to 99.7% | 0 | 16.0, 15.9, 12.0, 13.2, 16.2 |
| first come, first served, on any accelerators | `-fcfs` | 99.4%; 99.4 to 99.7% | 0 | 16.0, 15.9, 12.0, 13.2, 16.2 |
