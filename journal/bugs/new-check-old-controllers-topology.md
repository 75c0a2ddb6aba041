# The new Kueue check passed a workload with no watts on the controllers of 18f9e967

**Found by** an independent tester (a model), on real processes.

**How it showed.** With topology-aware scheduling, and the check upgraded first, a workload was passed under a cap that powered no accelerator.

**Cause.** Those controllers give no ids for their nodes, so the check claimed node 0, which needs no watts.

**Fix.** It claims by size if the nodes have no ids.

**Tests.** `TestChosenNodesAreClaimedBySizeIfTheControllersGiveNoIDs`.
