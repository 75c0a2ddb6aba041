# A job from before an upgrade outlives its time limit after a restore

**Found by** an independent tester (a model), who recorded restores of backups of c5e4e74. A job with a limit of 110 s ran for 205 s. This is still open.

**The cause.** After a restore or a restart of every controller, nobody can tell a long outage from a wrong clock, so the leader leaves a step of over 90 s out of every limit. A task's supervisor keeps the limit meanwhile, but it is given one only once the cluster writes format 2.

**What could be done.** Counting the step would kill healthy jobs whenever a controller's clock is wrong, which is worse. An upgraded agent could keep the limit of such a task from the start that it has on disk. That has not been built, and it would help only until the jobs from before the upgrade have ended.

**The test** is `TestAJobFromBeforeAnUpgradeKeepsItsLimitThroughALongOutage`, which is expected to fail.
