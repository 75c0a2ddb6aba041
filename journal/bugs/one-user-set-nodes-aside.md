# One user had every node set aside

**How it showed.** An independent tester (a model) found this on real processes. She aborted her own task while it opened its log. The journal also admitted that a prolog which fails for one job closes node after node.

**The cause.** Any abort before the command counted as the node's fault, as did every failed prolog.

**The fix.** Only an abort before the change of account counts. One user's failed prologs keep at most a third of the nodes aside, and the job backs off and is held after six. So a fault of every prolog that lasts about four minutes has jobs held. Failed epilogs are not bounded, since the node may have no prolog to check it again. Both choices proved wrong: see [the epilogs](failed-epilogs-set-every-node-aside.md) and [the holds](a-passing-fault-of-the-prolog-held-the-queue.md).

**The tests.** `TestAUserWhoAbortsTheirOwnStartDoesNotMakeTheNodeUnfit`, `TestAJobThatFailsEveryPrologIsHeldAndLeavesMostNodesOpen`.
