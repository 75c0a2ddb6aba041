# A running job's energy fell at a change of leader

**Found by** an independent tester (a model), who saw the figure fall by up to a minute's worth for some seconds.

**Cause.** The API added the leader's unstored count to the stored one. Whoever answered without that count showed less: a new leader, a follower that could not reach the leader, and the leader itself between taking the count and applying its entry.

**Fix.** The API shows only stored energy, which never falls. To keep that fresh, `GetJob` and `ListJobs` first have the leader store what it has heard of the jobs in the answer. They wait 200 ms at most, and then show what is stored. The entry is of a kind that c5e4e74 applies too.

**Cost.** A read of running jobs whose meters have moved adds one entry to the log, and waits for it. Meters come every 3 s, so repeated reads of a small job mostly add none, and a job that nobody looks at is still written once a minute.

**Rejected.** Showing the stored part with no such write would be a minute late. A copy of the meters on the other controllers would still miss the last readings.

**Tests.** `TestARunningJobsEnergyDoesNotFallAtAChangeOfLeader` in `controller`, and `TestFiguresHoldThroughAChangeOfLeader` in `api`.
