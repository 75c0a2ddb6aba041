# Ballast held the place of a job that could not start, and then went out at once

**Found by** an independent tester (a model), on real processes with simulated accelerators. All figures are simulated.

**How it showed.** A job that needed the whole site waited for a few long ones, or for a drained node. As the other jobs ended, ballast took their place at nearly full power, and came down by 7 kW a minute. When the job was cancelled, 200 kW went out in one step, which was 33 U.

**Causes.** Every queued job counted as about to replace those that ended. And a site of few jobs was allowed ballast only while something was queued.

**Fix.** Ballast that is lit comes down by the budget for as long as any job runs. It no longer counts as the draw of jobs that end later, which had let too much of a second fall through.

Queued jobs count only if the admitter would let them compete. That leaves out those that wait for nodes, a model or a cap, or for the end of a back-off, and a user's jobs count up to their quota.

**What failed.** At first no place was held for a job of over an eighth of the site, and the verdict excused that fall. An independent tester (a model) showed that the site then swung by 8 U while such a job collected room, where it had kept 2.5 U. The promise comes before the energy, so that rule is undone, in the verdict too, and `TestTheSwingHoldsWhileALargeJobCollectsRoom` guards it. A large job that waits for a few long ones therefore has its place held again, and `TestNothingIsBurntForAJobThatWaitsForTheWholeSite` is expected to fail.

**A regression.** Another independent tester (a model) found that the budget of the jobs that are left has no useful floor. With the queue cancelled and one idle job left, 12 nodes burnt 83 kW, and still 78 kW after 36 minutes. No pace both ends that soon and keeps one small job's 3 U. So under the default budget, ballast that no job waits for and that is over 20 budgets now goes out in five minutes, which is gentler than the one step of before. Up to 20 budgets it keeps the promise, and can burn for about half an hour. `TestBallastGoesOutInMinutesWhenOneSmallJobIsLeftAndNoneWaits` shows the fix, and `TestBallastThatOutlastsItsQueueGoesOutWithinTheSwing`, which is expected to fail, shows its cost.

**What is left.** A user whose running jobs fill their quota still has up to a quota's worth of places held, since the queued jobs would start if those ended. `TestJobsThatWaitForTheirUsersQuotaDoNotContend` shows that, and is expected to fail. If few jobs are left, their 3 U is small, and that ballast burns for long. A run's verdict does not know why a job waits, so it does not excuse the fall beside a small job that cannot start.

**Tests.** `TestBallastComesDownByTheBudgetOnceTheQueueIsCancelled` in `internal/lab/sim`, and `TestOnlyJobsThatCouldStartContend` in `internal/cluster/admit`.
