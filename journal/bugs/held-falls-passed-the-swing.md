# Ballast that held a fall broke the swing of the jobs that were left

**Found by** an outside referee, on generated sites that drain, and by an independent tester (a model), who saw ballast burn long after the last job. All figures are simulated.

**How it showed.** Of 37 generated sites whose jobs end with none queued, the referee failed 25, by up to 259 U. It failed one with 18f9e967, which let such falls through.

**Cause.** [Since every fall is held](falls-and-returns-passed-the-swing.md), the ballast can be a hundred times the 3 U that is left. It then came down by the budget of the jobs that had ended. Nor could it have gone more slowly. It was set by feedback, in steps of 4% of a whole node's peak, and each end moved it between accelerators whose writes act at different times.

**Fix.** A deep fall is now held with no feedback (`level/fall.go`, `agent/held.go`). Each accelerator keeps the least draw that it had when its job ended, so an end needs no write. The feeder gives only a rate, and each accelerator follows that in steps of 1% at moments of its own. The rate is a quarter of the present 3 U in a minute. After an end the ballast may rise by a part of the budget that will be left, and it makes way for starts and for the cap. It goes out 62 s after the last job. A start in the next minute waits, or its windows would hold that step.

**Result.** The referee fails two of those 37 sites, and three of 72. The four sites of the old known issue swing by under 3 U, where they swung by 3.3 to 85.

**Cost.** On these sites, over five minutes, ballast is 22% of the energy. It was 20% before this fix, and 0.04% in 18f9e967. Goodput is the same. Beside one small job the ballast now burns for hours, where it went out in five minutes. A job can wait up to 65 s on a site that has just emptied.

With this fix and those for [a raised cap](raised-cap-passed-the-swing.md) and [gentle jobs](gentle-jobs-leapt-from-their-floors.md) together, `halvard` (0.9781, 0.57 U, no ballast, slowest job 0.95) and `rough` (0.9438, 1.15 U, no ballast, 0.79) are the same to four places, so they were not run for each. The referee passes 89 fresh generated sites of up to 110 nodes, `giants-limit`, and `giants-limit4` on seeds 4101 to 4103.

**What failed, and wrong guesses.**

- With a least draw for each accelerator, three sites still broke by 7 to 9 U. A node's idle accelerators share one limit, so the highest least draw was charged for all, and the cap took the ballast down. They now even out within their node.
- I took one site's rise just after its last large end for a top-up that was still on its way. Going by the U that will be left, less the largest job's, did not mend it. It swings by 6.2 U in one window, whose only job runs for a tenth of a second, and I did not find the cause.
- At 0.4 of the budget a minute, two sites swung by 3.8 U. At a quarter they swing by 3.2 and 3.4 U, and with 18f9e967 by 3.4 and 1.7. The first has jobs that dip while they compute, so that U is overestimated. I did not trace the second.
- Holding whatever ballast was lit also held what burns for a moment beside new jobs with no swing, and a bill was then short. A fall is held only after an end, and only if a job that swings is left.

**Tests.** `internal/lab/sim/heldfall_test.go`. `TestTheLastJobsOfADrainKeepTheSwing` shows what is left.
