# A node with no route to the registry failed sound jobs for good

**How it showed.** An independent tester (a model) cut one node of three off from the registry. One job of 24 waited there for 110 s and failed, while the other nodes ran the rest.

**The cause.** Every fault of a pull was the job's. [An earlier fix](a-node-that-could-pull-nothing-swallowed-the-queue.md) only bounded how many jobs that cost.

**The fix.** A fault that may be of one node's network, trust or disk queues the job again, away from that node and with no retry used. That is done at most twice, and only if the site has another node. To report the node as unfit was rejected, since a registry that is down would then set node after node aside. The new fact is stored from format 6. The first fix passed its test, in which pulls failed at once, and failed on real processes: a job that fails after two minutes restarts in place, and so went back to the same node. The admitter now accuses that node, and the test has slow failures too.

**The cost.** While a registry is down, a job holds nodes for three tries of two minutes, where it held them for one. A job that meets three bad nodes in a row still fails.

**The test.** `TestAJobWhoseNodeCannotReachTheRegistryRunsOnAnother`.
