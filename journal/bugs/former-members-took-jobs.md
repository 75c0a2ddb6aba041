# Former members that nobody reached took jobs (narrowed)

**Found by** an independent tester (a model). [An earlier entry](second-clusters-and-lost-history.md) shows that such controllers cannot tell their case from a long power cut. The jobs that they acknowledge are lost when they are found out.

**Fix.** The nodes can tell, since one that has seen a later membership takes no lease from them. If the next command comes from a controller that started over 90 s after the log's last, the state refuses submissions until the leader has heard most of the nodes. The applier decides this, so no submission can slip in before the leader has noticed.

The first version looked for a command with a new origin. It passed in virtual time and failed on real processes, where the first command is a recount, which has none. So the proposer now says that it has just woken.

d922e21d kept the same doubt in each controller's memory, and looked only when a job came. It would have refused jobs after any restart of one controller, if most nodes were silent at the first submission.

**Cost.** After a long outage of all the controllers, no job is taken until most nodes are back or are declared off.

**Still open.** Such controllers still elect a leader, answer reads and take other changes, since an operator must be able to set a cap before the nodes are powered. They take jobs too if their images are under 90 s old, or if most nodes never heard of the later membership.

**Tests.** `TestControllersThatWakeAmongSilentNodesTakeNoJob`. `TestFormerMembersThatNobodyReachesAreNoCluster` shows what is open.
