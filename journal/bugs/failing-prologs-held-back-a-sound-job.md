# Jobs that failed every prolog held back their user's sound one

**Found by** a developer (a model), as the cost of [an earlier fix](a-second-bad-node-stalled-its-user.md).

**Cause.** Each failure closes a node to the user for a minute, and the job is back in the queue by then. With more such jobs than nodes, an older one took every node as it came back.

**Fix.** While a user is barred from any node, a job of theirs whose prolog has failed twice in a row keeps off the nodes that have been set aside since a task last succeeded there. It does so for a few seconds after they come back too, and for longer the more often it has failed. The first such job keeps its place for all other nodes.

**Not taken.** Sending such a job to the back of the queue would starve one that had only met two bad nodes. A back-off with no bound would still need about 900 tries for the test's 100 jobs, where the nodes allow about 240.

**Cost.** Every job ahead must still be tried twice. In simulation on three nodes, a sound job behind 20 failing ones started within 17 minutes. It took 1.7 hours beside three more nodes that were busy, and 9.6 if each job needed all three, since a node stays aside for up to 16 minutes. After a fault of every prolog, a user's jobs can start out of order for about a minute.

**Tests.** `TestJobsThatFailTheirPrologsDoNotHoldBackTheirUsersSoundOne`, `TestASoundJobPassesThoseThatFailTheirPrologsWhateverItsSizeAndPriority`, and for the other side `TestAJobThatBadNodesPrologsHaveFailedKeepsItsTurnForTheSoundNodes`.
