# A workload was passed, and its pod landed where there were no watts

A developer (a model) had recorded this for racks as a known issue, and for feeders in the journal. Such a pod crawled until its limit had room.

**Cause.** A workload was passed if some placement could be powered, and Kubernetes was free to choose another.

**Fix.** It is passed only if every placement could be. [The design](../every-placement-has-watts.md) has the options and the cost.

**Tests.** `TestSearchForAHeldGangThatLandsWithoutWatts`, `TestAGangThatCannotBeKeptOffASpentRackWaits` and `TestKubernetesWorkloadIsKeptOffASpentRack`.
