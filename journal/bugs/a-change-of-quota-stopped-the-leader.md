# A change of a quota or a guarantee stopped the leader for seconds

**Found by** an independent tester (a model), on real processes. An operator lowered a quota under the size of a user's 500,000 queued jobs, and raised it again. A submission took 4 s and a cut 4.8 s. A site's first guarantee took 1 s with 180,000 jobs queued.

**Cause.** Parking, unparking and regrouping each moved all the jobs concerned in one turn. Unparking had a bound, but it counted only listed nodes, so a plain job was free. Reading the code showed the same in the jobs whose time to begin comes together, in those whose back-off ends, and in the search for misfits.

**Fix.** A change only notes which users it concerns. Each round gives those users turns until a counted effort is spent. See [the design](../effort-in-each-turn.md).

**Cost.** About 40,000 jobs a second are parked or return, and 13,000 change teams. A user's jobs do not start while that user's are being parked or regrouped, which for 800,000 takes 20 s or a minute. No other user waits. Each queued job is in one more tree.

**Tests.** `TestNoBacklogTakesALongTurnOrDelaysAnotherUser`, `TestARaisedQuotaGivesItsJobsBackOverSeveralRounds`, `TestTheLanesEndUpAsANewControllerHasThem` and `TestALargeKindOfParkedJobsDoesNotTakeTheRoomOfAnUrgentOne`.
