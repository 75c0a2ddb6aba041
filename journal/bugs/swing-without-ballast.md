# With no ballast, every dip of a slow lock broke the swing

**Found by** an independent tester (a model), in simulation. All figures are simulated.

**How it showed.** On accelerators with no ballast, 96 like jobs with a period of 25 s that began in step swung by 4 to 8 U in every minute that began in the first two.

**Cause.** A draw that was far under the band was left out of its history, since that minute was lost already. So the jobs resumed at full power after each dip, and the next dip broke the promise again.

**Fix.** On a feeder with no ballast, a second deep dip from 8 to 90 s after the last makes the band remember the true lows. The top then holds the jobs to within the budget of them. Every minute that begins after the second dip now stays under 2.7 U, also on four feeders and under sensors that average.

**Cost.** Goodput over the first five minutes fell from 0.945 to 0.866, and to 0.75 under sensors that average. One job that is too large for an operator's budget now keeps that budget with no ballast, for a goodput of 0.68 where it had 0.95. A larger site takes longer to come back, since its budget is a smaller part of its draw.

**What is left.** The first two dips. No limit can make a resting job draw more, and to be ready for a pause that has never been seen, every job would always have to be held near its resting draw. Holding the jobs down after one dip would do that to a whole site after any stall. Dips that are over 90 s apart are left to the scatterer's shifts, whose own delays swung by 3.3 U once.

**Tests.** `TestLimitsAloneKeepTheSwingOnceDipsRecur` in `internal/lab/sim`. `TestTheFirstSharedPausesKeepTheSwingWithoutBallast` shows what is left.
