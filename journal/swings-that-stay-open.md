# Why the other bugs of the swing are open

A developer (a model) went through the known issues of the swing, and tried a fix where one seemed possible. All figures are simulated. The tests are in `internal/lab/sim`, unless another package is named.

## No controller can prevent these

**The first gentle jobs** (`TestTheFirstGentleJobsOnAnEmptySiteKeepTheSwing`). An accelerator goes from idle to at least its floor when its job starts, and no limit is lower. If that rise is r and the job's swing is s, the first job on an empty site breaks the promise whenever s < r ÷ 3. Nothing shows s until the job has run above its exchange's draw. Ballast cannot prepare the way, since U is 0 while nothing runs. The test's jobs are just above that bound, so one attempt took every new job to swing by a tenth of its range, and gave it no probe. The site still swung by 6.0 U where it swings by 18, and ran two jobs after 70 s where it runs six. A site of ordinary jobs lost 0.09 of its goodput over its first five minutes.

**Dips in the compute phase** (`TestJobsThatDipWhileTheyComputeKeepTheSwing`). The test's job goes through 1,200, 2,000 and 1,650 W, and the last is its exchange. A job whose exchange is the 1,200 W draws the same trace, and has 2.3 times the U. With no hook, a node cannot tell the two apart by their draws. To be safe for both, U would have to go by the shallowest step of every job. That is a few percent of peak for most real jobs, so a healthy site would burn ballast all the time. This was reasoned, and not built.

**A sweep that ends in one instant** (`TestJobsThatEndInOneInstantKeepTheSwing`). The ends cannot be foreseen, and the draw is down by 67 kW within 0.2 s. A standing least draw just under the exchange's would be free, but would leave N times a job's swing to fall, against a budget of 3 √N times it. Only burning through every exchange would do.

**The first shared pauses with no ballast** are explained in [their own entry](bugs/swing-without-ballast.md).

**Ballast that outlasts its queue, and ballast for a job that waits for the whole site,** are two sides of [one choice](bugs/ballast-for-a-waiting-job.md). In `TestNothingIsBurntForAJobThatWaitsForTheWholeSite`, 76 of 80 jobs end and nothing can start, so only ballast can keep the swing that the test also demands.

## A controller could prevent these, at a price that was not paid

**Returning power** (`TestPowerReturnsWithinTheSwing`). With the ramp of 26 s taken out, the band alone brings the power back, and the test's site swings by 2.4 U where it swings by 6.8. It then takes 160 s to return, where it takes 16, and the time grows as √N. Every lapse of the leases, however brief, would cost that much. Every scenario also begins at the floors, so `small` fell from 0.974 to 0.928. `TestPowerReturnsOnARamp` in `internal/power/level` demands full power after 25 s under a budget of 1 kW, and the verdict allows 30 s. No code can pass both those and this test, so the change was not kept.

**Jobs that end with none queued** (`TestJobsThatEndWithNoneQueuedKeepTheSwing`). With every fall held as if jobs were queued, the test's site swings by 2.6 U where it swings by 7.2. It burns ballast for six minutes, which is 20% of its energy over a quarter of an hour. That cannot mend the whole kind, since U goes to 0 as a site empties, and every site would burn by default whenever its work ran out. It was not kept. A budget that the operator sets has the same effect today.

**Jobs that wait for a quota** (`TestJobsThatWaitForTheirUsersQuotaDoNotContend` in `internal/cluster/admit`). A build that counted only what the quota has room for now was tried on 20 nodes. Where a user's sweep filled their quota and their next one waited, the site swung by 5.5 U where it swings by 2.5, because the feeder lets the fall through before the leader can say that the quota is free. Where another user's jobs ended, it burnt nothing where it burns 16%, and swung by 5.8 U where it swings by 2.5. Counting the jobs for a moment after each of their user's ends would mend only the first. In the second nothing can start, so ballast is all that keeps the promise, and no code can both put it out and keep the swing. The change was not kept.

**The onset of a stall of very quick jobs** (`TestAStallOfVeryQuickJobsKeepsTheSwing`). The draw passes the bottom before any answer can act, so only ballast that burns all the time helps. With `splay swing ready on`, two seeds swung by 2.3 and 3.1 U where they swing by 3.7 and 4.3, and burnt 3 to 5 points more. On the test's own seed the draw also stayed 16 kW under the bottom through the stall, because the forecast's bias outlived the jobs that had caused it. Filling the whole of the missing draw mended that, but four seeds then swung by 4.0 to 4.8 U at the onset, against 3.5 to 4.5, so it was dropped.

## Generated sites

Of the 1,000 fresh sites from seed 700001 to 701000, seven broke the swing promise. The first 317 ran before [the turns at delays](bugs/delays-took-the-floor-away.md) and the fix for feeders that empty. Seeds 700112, 700155 and 700869 broke with and without those turns. The last column is after [the fixes for the end of a large job](bugs/end-of-the-largest-job.md).

| seed | swing | kind | after |
|---|---|---|---|
| 700112 | 3.45 U | Jobs of 0.74 s all stall, and half of the swing has no known rhythm. `splay swing ready on` leaves 3.33 U, so the onset of such jobs seems to be underestimated. | 3.45 U |
| 700155 | 3.01 U | A job of 64 accelerators ends with the next one queued. The draw dips, and ballast takes it to the minute's highest 0.3 s later. | 2.92 U |
| 700572 | 3.15 U | The largest job ends on a ramp, and the dip that it leaves kept the old budget. | 2.44 U |
| 700592 | 3.13 U | A job of 128 accelerators starts, and shows no swing for 7 s or more. | 3.22 U |
| 700681 | 3.36 U | The largest job ends, and its accelerators burn 33 kW in a minute whose U no longer counts it. | 2.43 U |
| 700696 | 3.33 U | The draw dips as jobs of about 0.5 s serve 4 s of delays in all. | 3.11 U |
| 700869 | 3.11 U | Its largest jobs [dip under their exchanges while they compute](bugs/gaps-that-fixes-left.md). | 3.11 U |

An outside referee passed 700155, 700572 and 700592. In any minute in which a job starts, it takes every job to swing from floor to peak. splay's promise makes no such exception, so its own verdict is the right one.

The other four were fixed later: [700112](bugs/onset-of-unseen-rests.md), [700592](bugs/large-job-beside-small-ones.md), [700696](bugs/delays-of-quick-jobs.md) and [700869](bugs/dips-outlived-their-mistake.md).

Of the next sample, seeds 702001 to 703000, two broke the promise. Seed 702316 was [fixed](bugs/stand-ins-were-burnt-twice.md). Seed 702455 swings by 3.08 U, and is the onset of very quick jobs again. A sweep with a cycle of 0.53 s takes a checkpoint together, and the draw falls by 24 kW in 0.4 s, before any least draw acts. Without the checkpoints the site swings by 1.83 U. Readiness goes by the fall to an exchange's draw, and the checkpoint is nearly twice as deep. Going by the deepest rest seen took that run to 2.89 U, but eight other seeds of the site swung by 2.4 to 3.0 U where they swing by 2.1 to 2.7, so it was not kept. `TestACheckpointOfVeryQuickJobsKeepsTheSwing` is expected to fail.

Of seeds 704001 to 705000, three broke the promise, and each broke it by as much at commit 41a0d24.

| seed | swing | kind |
|---|---|---|
| 704323 | 4.21 U | A sweep with a cycle of 0.62 s stalls. Its onset is the open bug above, and [ballast then falls short](bugs/stall-of-quick-jobs-is-underfilled.md). The referee passed it, since jobs start in that minute. |
| 704351 | 3.05 U | [Brief dips of large jobs](bugs/brief-dips-pass-the-band.md) fall together. |
| 704881 | 3.87 U | Its largest jobs dip to 384 W for 0.6 to 1.4 s and exchange at 488 W, so the nodes give U as 29 to 37 kW where it is 23.5. That is the open bug of dips in the compute phase. |

## What the later fixes cost

These are the four together, with [the fix for large jobs that end](bugs/largest-jobs-end-together.md). Each cell gives the goodput, the swing after allowances and the ballast. The runs were made while every delay counted half a second more, which [now holds only for quick jobs](bugs/delays-of-quick-jobs.md), so they are likely to overstate the cost to the locks.

| scenario | before | after |
|---|---|---|
| `halvard` | 0.9781, 0.67 U, 0.00% | 0.9780, 0.54 U, 0.00% |
| `rough` | 0.9438, 1.13 U, 0.00% | 0.9437, 1.17 U, 0.00% |
| `many-small` | 0.9685, 0.86 U, 0.06% | 0.9685, 0.83 U, 0.06% |
| `short-stall` | 0.9443, 2.56 U, 2.82% | 0.9440, 2.58 U, 2.78% |
| `twins-lag` | 0.9818, 0.62 U, 0.00% | 0.9824, 0.42 U, 0.00% |
| `twins-locked` | 0.9933, 1.02 U, 0.42% | 0.9932, 0.91 U, 0.42% |
| `twins-harmonic` | 0.9769, 0.85 U, 0.88% | 0.9764, 1.02 U, 0.92% |
| `twins-second-cycle` | 0.9984, 0.89 U, 0.00% | 0.9982, 0.66 U, 0.00% |
| `twins-slow-path` | 0.9741, 0.69 U, 0.00% | 0.9739, 0.67 U, 0.00% |
| `rough-twins` | 0.9678, 2.12 U, 1.53% | 0.9701, 2.02 U, 1.56% |
| seeds 700001 to 700064 and the four: mean, worst, mean | 0.9268, 3.45 U, 0.19% | 0.9266, 2.90 U, 0.21% |

On the final code the four swing by 2.90, 2.53, 2.60 and 2.98 U. Any change of the control moves such a figure by 0.1 U, and builds on the way had the first and the last at 3.01 to 3.02 U. So their kinds are narrowed and not closed, and both stay in the known issues. A band that was narrower by up to 0.05 of the budget where surprises are large took another 0.1 U off both kinds, and burnt 0.1% more of the energy. It was not kept, since it mends no cause and would use up the room for ballast on the mean site.

On real processes, a sweep was cancelled under an operator's budget of 90 kW. One of three runs swung by 108 kW, with its lowest draw 9 s after the cancellation, while other work shared its processors. No lease had lapsed. The other two held, as did one run without these fixes. The cause was not found.

## A slow start that is no bug

96 jobs of one accelerator, under a cap of 160 kW, may not all have started after 200 s on an idle site. That is the ramp. The budget is 4.5 kW × √N a minute, starts may take 0.7 of it, and each job adds about 600 W, so the last can start after about 220 s. All ran within 300 s, and the site swung by 2.5 U.
