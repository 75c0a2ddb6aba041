# Each election gave a job most of its credit for delays back

**Found by** an independent tester (a model), on real processes with simulated accelerators. All figures are simulated.

**How it showed.** 24 like jobs with a cycle of 2 s, whose every eighth exchange is 3 s longer, began in step, and the leader was killed three times in 130 s. The slowest lost 9 to 10 s, where three cycles and 2% of the time are 8.6 s.

**Cause.** A new leader worked out what a job had spent from its latest order alone.

**Fix.** The replicated state already has the sum of a job's delays, and its start. A new leader charges that sum, less what the job can have earned since it started, if that is more than the latest order. So no format changes. It charges no more than a whole credit can cost, since shifts for a rare pause are far longer than that, and would leave nothing to break a lock with for many minutes. On eight seeds the slowest job lost 4.9 to 8.3 s, where it had lost 4.9 to 10.4 s.

**What is left.** The bound is on a job's whole time. One that has run for long with few delays has earned more than it can save up, and a new leader then charges only its latest order. To store the exact debt would have made the planner's rates part of the log's format.

**Tests.** `TestElectionsGiveNoJobItsCreditForDelaysBack` in `internal/lab/sim`, and `TestANewLeaderChargesEarlierDelaysUpToAWholeCredit` in `internal/power/scatter`.
