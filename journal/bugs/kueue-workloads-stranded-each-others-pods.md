# Kueue workloads stranded each other's pods

**Found by** an independent tester (a model), beneath a real Kubernetes and Kueue, with random bursts of Jobs and groups of pods. The caps held throughout. The last two rows were known remainders of earlier fixes.

| how it showed | cause | fix |
|---|---|---|
| A Job of four pods of 1 and one of two pods of 8 were applied together. The small pods spread over all nodes, and the large ones stayed pending with their quota and watts. | A gang was kept to a pool or cell without counting the gangs that were free to land there. A later gang was also let onto the nodes that an earlier one was kept to. | While a gang's pods are on their way, they count in every region that they can reach. A later gang may take only what leaves the earlier its nodes. |
| A pod that replaced another stayed at the gate for ever, beside an idle node with watts. | The selector for one feeder was in the Job's template, and outlived its reason. | The check gives it to the first pods as it lifts their gate. A later pod is given a place, and its watts move there. |
| A group of pods of 2 and 8 once stayed at the gate beside an idle feeder. | Not known, since that run was not repeated. Reading the code showed one way: 2 accelerators were kept in one cell for a pod of 8, and the other 6 were moved to another. | A part of a pod's place moves with the rest. |
| A new leader could keep a large pod to nodes that small ones were about to take. | It did not know the pods' sizes. | For 15 s it assumes the worst sizes for every reservation that has yet to land. |
| A workload of unequal pods that only just fitted was called too large. | Each cell was filled as far as it could be, and that choice stood. | If that fails, a bounded search tries other ways. |

**Cost.** A workload can wait up to 15 s for another's pods to land. Small pods that are free may still spread over every node, and a large workload then waits for them to end, but it is not admitted meanwhile.

**What is left.** The search is bin packing, and it gives up after 4,096 steps so that the leader is not held up. Of 600 simulated workloads that exactly filled 2 to 12 feeders, 118 were refused before and one is now. That one is in the known issues.

**Tests.** `TestGangsThatComeTogetherDoNotTakeTheNodesThatOneIsKeptTo`, `TestOnlyTheFirstPodsAreKeptToTheFeederThatHadTheWatts`, `TestAPodThatMayLeaveItsGangsPoolIsGivenAPlace`, `TestAPodsPlaceIsNotSplitBetweenTwoCells`, `TestANewLeaderKeepsNoLargePodToNodesThatSmallOnesMayTake` and `TestUnequalPodsThatOnlyJustFitAreNotTooLarge`.

The same tester saw a restart of the check cost a wide workload its turn. [Waiting for the webhook](pods-missed-the-gate-while-the-check-restarted.md) had mended that, and the tester's case passes.

**A correction.** A later tester (a model) showed that a large workload is not always kept unadmitted meanwhile. In 212 workloads of random bursts, a pod of 8 was three times admitted and stayed pending behind small ones that had spread.
