# A passing fault of the epilog failed most of the queue

**How it showed.** An independent tester (a model) found this on real processes, while trying to break [an earlier fix](failed-epilogs-set-every-node-aside.md). Jobs and epilogs both failed on six nodes for 130 s, and up to 16 of 20 jobs ended as lost too often.

**The cause.** Four nodes stayed open, and took the same jobs again every 15 s. The time aside, which that pause replaced, had doubled.

**The fix.** [Those nodes are set aside for the one user](a-second-bad-node-stalled-its-user.md), for a time that doubles. So jobs are tried as seldom as in the last release. As there, a job that six different nodes have lost still fails.

**The cost.** After a long fault the user may wait 16 minutes for a node.

**The test.** `TestNoJobFailsWhileEveryEpilogDoesForTwoMinutes`.
