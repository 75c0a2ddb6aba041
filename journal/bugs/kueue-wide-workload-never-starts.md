# A workload that fits only across feeders never starts

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two feeders each powered 12 of their 16 accelerators, and a Job of 16 pods stayed pending on the idle site. 18f9e967 ran it as 10 pods and 6.

**Cause.** A workload needs watts for the worst placement that Kubernetes could choose, and the check's one selector cannot divide it among feeders.

**Fix.** None: it is open. Passing it would let Kubernetes put all 16 pods on one feeder, where the job would crawl. A node affinity or topology-aware scheduling lets it start.

**Tests.** `TestAWorkloadThatNoOneFeederCanPowerStarts` and `TestGangsThatCannotBeSteeredStartIfTheRacksTogetherCouldPowerThem` are expected to fail.
