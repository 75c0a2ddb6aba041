# Breaking a stall's lock dropped the draw by up to 15 U

**Found by** a run of generated sites, by a model, as a swing of 3.4 to 5.2 U among [jobs that a limit hardly slows](fall-after-a-stall.md). A developer (a model) then varied that site, and found that the bug was far wider. All figures are simulated.

**How it showed.** Like jobs stalled for 20 s and resumed in step, and ballast held the band. Some 6 to 25 s later, as they were spread, the draw fell. All nine sites that were tried broke the promise, and two of them had the default speed curve.

**Cause.** A delayed job computes at its floor, where no ballast fits under its limit, so only the other jobs can make up for it. The leader paces delays by a guess at their energy, and by the lock's ripple, which grows as N where the budget grows as √N. A job that a limit hardly slows also stays at its floor several times longer than the guess. So more than half of the jobs were at their floors at once, and the rest could not reach the bottom even at their peaks. Once the draw was a budget under the bottom, the feeder took that for a lock that is broken abruptly on purpose, and put its ballast out.

**Fix.** A claim says that its job owes a delay, and the feeder lets only as many jobs serve theirs at once as the band can bear: half of the room above the bottom, and from 0.5 to 1.3 of its budget. The others wait for their turns. Their nodes do not give the delay up meanwhile, and the leader does not take it for lost, which would spend their credit again. The next allocator inherits whose turn it is. Nobody waits where no ballast holds the bottom, or where the minute is lost already.

| jobs | period, speed at a limit of 0.3 | before | after |
|---|---|---|---|
| 320 | 4 s, 0.70 | 4.26 U | 2.77 U |
| 320 | 7 s, 0.66 | 9.88 U | 2.78 U |
| 480 on 3 feeders | 1.5 s, 0.76 | 14.51 U | 2.57 U |
| 240 | 3 s, the default | 3.54 U | 2.41 U |
| 1,000 | 3 s, the default | 14.57 U | 2.79 U |

The other four sites went from 3.1 to 4.4 U to at most 2.8 U. With 0.35 of the room, 3,000 jobs on 3 feeders swung by 2.78 U.

On real processes with simulated accelerators, 192 jobs of 7 s swung by 5.15 U before. They now swung by 2.48 and 2.50 U on two seeds, and by 3.26 U on the first seed, which ran on a badly overloaded machine as the run before did. That dip came at the second rest after the stall, before any delay, when ballast acted about 0.2 s late.

**Cost.** `twins-harmonic` burns 0.88% where 0.40% was last published, which misses its target of 0.5%. Such a lock lasts longer, and ballast burns while it does. The 3,000 jobs were spread 60 s after the stall. Over the 110 s around the stall of the 1,000, ballast rose from 12.6% to 14.4% of the energy, and goodput fell from 0.815 to 0.812. The jobs of 7 s burnt 23% where they burnt 20%. `halvard` has 0.9781, 0.67 U and no ballast, `rough` 0.9438, 1.13 U and none, and `many-small` 0.9685, 0.86 U and 0.06%, so their goodput is within 0.0001 of what it was. Those three ran with 0.35 of the room. A claim, an offer, a report and an allocator's memory each have a new field at their end. A node or an allocator of the last release ignores it, and behaves as before.

**What failed.** Half of the room, with no bound by the budget, left 3.11 U on 1,000 jobs. The bound matters because jobs in step drop to their floors about 0.1 s before the others can be raised. Spreading those drops over 0.8 s instead of 0.3 gave 3.23 U. With 0.35 of the room, the lock of `TestTheWholeStackBreaksALock` was not spread in time.

**What is left.** Striped jobs take no turns, since their feeders would not agree. A small job that lies on two feeders may get its turn on each at a different time, and lose its delay twice.

**Tests.** `TestLikeJobsThatALimitHardlySlowsKeepTheSwingAfterAStall` and the others of `turns_test.go` in `internal/lab/sim`, and `TestJobsThatWaitForTheirTurnsAreNotOrderedAgain` in `internal/power/scatter`.
