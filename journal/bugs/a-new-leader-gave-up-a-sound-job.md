# A new leader gave up a sound job

**Found by** two independent testers (models), on real processes.

An agent was down for 3 s under a job with `--requeue-after 1m`, and the leader changed meanwhile. The job was stopped at once. With the machine frozen for 45 s, the next attempt began after 37 s and the first wrote beside it.

**Cause.** A leader that had never heard a node took the witnesses' word that it had not called for a term. That is true of every task in its first round. It was true for life under a span of over 24 minutes, since each read of its contacts put off the task's next question.

**Fix.** That short cut is deleted, so a leader counts from its election. A task asks its witnesses in every round whatever the reads do, so the minute for a node that they hear holds under any span. See [the design](../what-a-new-leader-knows.md).

**Cost.** A node that dies just before an election is given up later, by the time between the two.

**Test.** `TestElectionSearch`, `TestANewLeaderGivesASilentNodeAWholeTerm` and `TestReadsDoNotKeepATaskFromItsWitnesses`.
