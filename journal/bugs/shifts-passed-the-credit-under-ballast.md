# Shifts passed a job's credit though ballast kept the swing

**Found by** a developer (a model), as a remainder of [an earlier fix](scatter-overdraws-credit.md). All figures are simulated.

**How it showed.** 100 jobs with a cycle of 2 s took a checkpoint of 15 s together, which ballast filled. One was delayed by 17.9 s, on a credit of 12 s.

**Cause.** A plan of shifts was weighed against the ballast that it would save, and against no single job's credit.

**Fix.** Unless the swing has passed its budget, each delay is cut to its job's credit. The plan is dropped if it then leaves most of the dip.

**Cost.** Ballast fills every shared pause that is much longer than three cycles, for as long as the jobs run. Each cell is goodput, swing, ballast and the slowest job. Two fresh generated sites with checkpoints did not change.

| site | before | after |
|---|---|---|
| `first-checkpoint` | 0.9785, 2.59 U, 1.8%, 0.92 | 0.9958, 2.32 U, 2.3%, 0.97 |
| 40 jobs that pause for 8 s in every 40 cycles | 0.9765, 2.58 U, 2.9%, 0.94 | 0.9971, 2.61 U, 4.2%, 0.98 |

**What is left.** A site that is past its budget, as one with no ballast is, still puts the swing before the credit. `TestLongPausesAreSpreadWithinTheCredit` shows that, and stays open.

**What failed.** For `TestScatteringASlowSweepCostsNoJobMuch`, I left a cohort with a cycle of 15 s or more in step while its ripple was under 3 U. The sweep's worst loss against a static cap fell from 0.046 to 0.011, and goodput rose from 0.9874 to 0.9900. But the swing went from 1.24 to 2.01 U, and the ballast from 0.39% to 0.83%. The test's worst job is one with a cycle of under a second, which lost 0.047 before and 0.048 after, so the change was left out. That job's loss has not been traced. With a further condition that the swing is within its budget, the change did nothing, probably because the rise from the floors is in the first minute.

**Test.** `TestPausesThatBallastCoversCostNoJobMoreThanItsCredit` in `internal/power/scatter`, which was seen to fail without the fix.
