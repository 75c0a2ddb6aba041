# A job from before an upgrade outlives its time limit after a restore

**Found by** an independent tester (a model), who recorded restores of backups of c5e4e74. A job with a limit of 110 s ran for 205 s.

**The cause.** After a restore or a restart of every controller, nobody can tell a long outage from a wrong clock, so the leader leaves a step of over 90 s out of every limit. A task's supervisor keeps the limit meanwhile, but it is given one only once the cluster writes format 2.

**The fix.** The agent keeps the limit of a task whose supervisor was told none. It asks for the limit every 5 s until the cluster writes format 2, and counts it from the start of the supervisor's process, which the kernel knows for any release's supervisor. It records why before it stops the task, so the next agent too reports an overrun. Unlike a supervisor's, this limit waits while the agent is down.

**Rejected.** Counting the step would kill healthy jobs whenever a controller's clock is wrong.

**Still open.** Under format 1 a task that its node stops is lost, and the job runs again, which is worse than running late. So after a long outage in the middle of an upgrade, the job runs on until the upgrade ends. `TestUntilAnUpgradeEndsAJobKeepsItsLimitThroughALongOutage` shows that, and is expected to fail.

No full fix is possible. In format 1 a controller of c5e4e74 may be the first to lead after the outage, and it logs the step as skipped. From then on every applier, that release's included, ignores an order to stop the job for time before its shifted deadline. So even a leader to which the node had told the true age could use only what format 1 has: a skip back, which takes the time from every job, or a cancellation, which records a false outcome. An upgraded leader could hold the skip back and ask the nodes, but an old one that took over would then count the step, and kill healthy jobs if a clock was wrong.

**The test** of the fix is `TestAJobFromBeforeAnUpgradeKeepsItsLimitThroughALongOutage` in `runner`.
