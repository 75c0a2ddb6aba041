# A restart from a snapshot gave jobs more time

Found by an independent tester (a model). After a restart of one second, or a restore, a job with a limit of 110 s still ran at 145 s.

The leader does not count a step of the clock that no controller saw pass. A snapshot did not hold the last time that one had seen, so the latest start of a job stood in for it, and all the time since was given back.

A command's supervisor keeps the limit on its own clock, which ends the job whatever the leader thinks. That left simulated jobs, and commands under older agents. The state now stores the time of the leader's latest entry, from V2 on.

`TestARestartFromASnapshotGivesAJobNoMoreTime` shows it.

## A short step of the clock

Another tester (a model) found the converse. If every controller restarted and the site clock stepped forward by under 90 s, the step was taken for time that had passed, and a job was failed that much too early.
A leader that follows such a restart now skips a step of any size for the jobs whose supervisors keep the limit, since those stop on time without it. `TestAShortStepOfTheClockTakesNoTimeFromACommand` shows it.
