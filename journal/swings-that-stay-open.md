# Why the other bugs of the swing are open

A developer (a model) went through the known issues of the swing, and tried a fix where one seemed possible. All figures are simulated. The tests are in `internal/lab/sim`, unless another package is named.

## No controller can prevent these

**The first gentle jobs** (`TestTheFirstGentleJobsOnAnEmptySiteKeepTheSwing`). An accelerator goes from idle to at least its floor when its job starts, and no limit is lower. If that rise is r and the job's swing is s, the first job on an empty site breaks the promise whenever s < r ÷ 3. Nothing shows s until the job has run above its exchange's draw. Ballast cannot prepare the way, since U is 0 while nothing runs. The test's jobs are just above that bound, so one attempt took every new job to swing by a tenth of its range, and gave it no probe. The site still swung by 6.0 U where it swings by 18, and ran two jobs after 70 s where it runs six. A site of ordinary jobs lost 0.09 of its goodput over its first five minutes.

**Dips in the compute phase** (`TestJobsThatDipWhileTheyComputeKeepTheSwing`). The test's job goes through 1,200, 2,000 and 1,650 W, and the last is its exchange. A job whose exchange is the 1,200 W draws the same trace, and has 2.3 times the U. With no hook, a node cannot tell the two apart by their draws. To be safe for both, U would have to go by the shallowest step of every job. That is a few percent of peak for most real jobs, so a healthy site would burn ballast all the time. This was reasoned, and not built.

**A sweep that ends in one instant** (`TestJobsThatEndInOneInstantKeepTheSwing`). The ends cannot be foreseen, and the draw is down by 67 kW within 0.2 s. A standing least draw just under the exchange's would be free, but would leave N times a job's swing to fall, against a budget of 3 √N times it. Only burning through every exchange would do.

**The first shared pauses with no ballast** are explained in [their own entry](swing-without-ballast.md).

**Ballast that outlasts its queue, and ballast for a job that waits for the whole site,** are two sides of [one choice](ballast-for-a-waiting-job.md). In `TestNothingIsBurntForAJobThatWaitsForTheWholeSite`, 76 of 80 jobs end and nothing can start, so only ballast can keep the swing that the test also demands.

## A controller could prevent these, at a price that was not paid

**Returning power** (`TestPowerReturnsWithinTheSwing`). With the ramp of 26 s taken out, the band alone brings the power back, and the test's site swings by 2.4 U where it swings by 6.8. It then takes 160 s to return, where it takes 16, and the time grows as √N. Every lapse of the leases, however brief, would cost that much. Every scenario also begins at the floors, so `small` fell from 0.974 to 0.928. `TestPowerReturnsOnARamp` in `internal/power/level` demands full power after 25 s under a budget of 1 kW, and the verdict allows 30 s. No code can pass both those and this test, so the change was not kept.

**Jobs that end with none queued** (`TestJobsThatEndWithNoneQueuedKeepTheSwing`). With every fall held as if jobs were queued, the test's site swings by 2.6 U where it swings by 7.2. It burns ballast for six minutes, which is 20% of its energy over a quarter of an hour. That cannot mend the whole kind, since U goes to 0 as a site empties, and every site would burn by default whenever its work ran out. It was not kept. A budget that the operator sets has the same effect today.

**Jobs that wait for a quota** (`TestJobsThatWaitForTheirUsersQuotaDoNotContend` in `internal/cluster/admit`). If they did not count, a user's sweep that is followed by their own next one would fall as if nothing were queued, since the feeder lets a fall through before the leader can say that the quota is free. Counting them only for a moment after each end would avoid that. But all that it would gain is to put out ballast that keeps the promise, and let the draw fall as in the last case. It was not built.

**The onset of a stall of very quick jobs** (`TestAStallOfVeryQuickJobsKeepsTheSwing`). The draw passes the bottom before any answer can act, so only ballast that burns all the time helps. With `splay swing ready on`, two seeds swung by 2.3 and 3.1 U where they swing by 3.7 and 4.3, and burnt 3 to 5 points more. On the test's own seed the draw also stayed 16 kW under the bottom through the stall, because the forecast's bias outlived the jobs that had caused it. Filling the whole of the missing draw mended that, but four seeds then swung by 4.0 to 4.8 U at the onset, against 3.5 to 4.5, so it was dropped.

## Generated sites

Of the 1,000 fresh sites from seed 700001 to 701000, seven broke the swing promise. The first 317 ran before [the turns at delays](delays-took-the-floor-away.md) and the fix for feeders that empty. Seeds 700112, 700155 and 700869 broke with and without those turns. The last column is after [the fixes for the end of a large job](end-of-the-largest-job.md).

| seed | swing | kind | after |
|---|---|---|---|
| 700112 | 3.45 U | Jobs of 0.74 s all stall, and half of the swing has no known rhythm. `splay swing ready on` leaves 3.33 U, so the onset of such jobs seems to be underestimated. | 3.45 U |
| 700155 | 3.01 U | A job of 64 accelerators ends with the next one queued. The draw dips, and ballast takes it to the minute's highest 0.3 s later. | 2.92 U |
| 700572 | 3.15 U | The largest job ends on a ramp, and the dip that it leaves kept the old budget. | 2.44 U |
| 700592 | 3.13 U | A job of 128 accelerators starts, and shows no swing for 7 s or more. | 3.22 U |
| 700681 | 3.36 U | The largest job ends, and its accelerators burn 33 kW in a minute whose U no longer counts it. | 2.43 U |
| 700696 | 3.33 U | The draw dips as jobs of about 0.5 s serve 4 s of delays in all. | 3.11 U |
| 700869 | 3.11 U | Its largest jobs [dip under their exchanges while they compute](gaps-that-fixes-left.md). | 3.11 U |

An outside referee passed 700155, 700572 and 700592. In any minute in which a job starts, it takes every job to swing from floor to peak. splay's promise makes no such exception, so its own verdict is the right one.

**A large job that starts beside small ones** (700592, `TestALargeJobThatStartsBesideSmallOnesKeepsTheSwing`). The budget for starts goes by the swings seen only once half of the jobs have shown one, weighted by the squares of their sizes. One large newcomer took that part from 1 to 0.37, so a feeder's U for starts went from 17 to 38 kW, where it turned out to be 23. The choice is the same as for the first gentle jobs: a narrower guess would hold every large job near its floor until its first exchange. No fix was tried.

**Delays of very quick jobs** (700696, `TestDelaysOfVeryQuickJobsKeepTheSwing`). In the second after a round of delays began, a feeder drew up to 65 kW less than its forecast, with a part of the budget of 95 kW. The fill answered 0.6 s after the first delay, by which time the draw was under the bottom. The likely reason is that the nodes lose the edges of a job whose delay is about as long as its cycle and the accelerator's answer. That was not confirmed, and no fix was tried. Of 12 runs of sites like the test's, two swung by 3.00 and 3.29 U, and both had their lowest draw within a second of a round of delays.

## A slow start that is no bug

96 jobs of one accelerator, under a cap of 160 kW, may not all have started after 200 s on an idle site. That is the ramp. The budget is 4.5 kW × √N a minute, starts may take 0.7 of it, and each job adds about 600 W, so the last can start after about 220 s. All ran within 300 s, and the site swung by 2.5 U.
