# A workload was steered where its pods could not run

An independent tester (a model) found pods pending for ever: one had Kueue's node and splay's selector for another feeder, and one was kept to a feeder whose only free node was cordoned.

**Cause.** The check did not read Kueue's topology assignment. It counted the accelerators that the pods may use, the leader counted the free ones, and nobody counted those that are both.

**Fix.** A claim names the nodes that its pods may get. If Kueue has chosen each pod's node, it claims just those accelerators, as Slurm does. A workload that Kueue has placed gets no selector.

**Cost.** Such a workload waits for the nodes that Kueue chose, even if others have watts. The check still knows nothing of processors, memory, volumes or affinity between pods.

**Tests.** `TestAWorkloadIsNotKeptToAFeederWhoseFreeNodesItMayNotUse`, `TestTheNodesThatKueueHasChosenAreClaimedAndNotOverruled` and `TestKubernetesWorkloadWaitsForTheNodesThatKueueChose`.
