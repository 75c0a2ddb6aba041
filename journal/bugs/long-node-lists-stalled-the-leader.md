# Held jobs with long lists of nodes stalled the leader each minute

**Found by** an independent tester (a model), on real processes. One user held 5,000 jobs that each named 4,000 nodes, and differed in their memory. Other users' submissions then stalled.

**Cause.** Once a minute the leader asked of every different request whether it could still fit, all in one step, and each answer read the whole list several times. The applier did the same for up to 1,024 jobs in one command. Jobs that were not held cost as much when they were parked, and again whenever a node fell silent.

**Fix.** Each of those four counts the nodes that it has read, stops at 8,192, and goes on at its next turn. A cache of the lists was rejected, since a user can make every list different.

**Cost.** With those 5,000 jobs a check takes about three minutes, by arithmetic. A job that no longer fits has a day's grace, so that hardly shows.

**Tests.** `TestJobsWithLongListsAreJudgedAFewAtATime` and `TestJobsWithLongListsAreParkedAndLookedAtAFewAtATime`.
