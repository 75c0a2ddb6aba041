# A workload that fits only across feeders never starts

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two feeders each powered 12 of their 16 accelerators, and a Job of 16 pods stayed pending on the idle site. 18f9e967 ran it as 10 pods and 6.

**Cause.** A workload needs watts for the worst placement that Kubernetes could choose, and the check's one selector cannot divide it among feeders.

**Fix.** The reservation is divided among the feeders or racks, and [each pod is sent to its part](../pods-are-placed-at-a-gate.md). That entry has the options and the cost.

**Tests.** `TestAWorkloadThatNoOneFeederCanPowerStarts` and `TestAGangWithNoNodesWaitsUntilTheRacksCouldPowerIt` have their loads of 18f9e967 again, which were expected failures until now. `TestKubernetesWorkloadIsDividedAmongFeeders` runs on a real Kubernetes and Kueue, and was seen to fail with the gate out of use. `TestSearchForAPlacedPodThatLacksWatts` tries 300 random sites.
