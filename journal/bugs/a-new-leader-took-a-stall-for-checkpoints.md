# A new leader took a past stall for the jobs' own checkpoints

**Found by** an independent tester (a model), on real processes.

**How it showed.** A scattered sweep of 64 jobs with a cycle of 3 s stalled for 12 s, and the leader changed some cycles later. The new one delayed 41 of the jobs by up to 22 s, on a credit of 9 s. After a second stall it showed a cohort with a period of 65 s.

**Cause.** A stall is told from checkpoints by its ends, which come together. The leader worked out each job's end from its latest start and the cycles since. That is right in the first report after the stall. But the stall's lock is then scattered, so a leader that first heard of it later saw ends as far apart as those delays.

**Fix.** A node notes when the long pause ended, and says so in each report. An older node says nothing, and is judged as before.

**Cost.** A job's report has one more field while it has a pause to tell of.

**Test.** `TestANewLeaderTakesNoPastStallForCheckpoints` in `internal/power/scatter`, which was seen to fail without the fix.
