# A workload was judged on nodes as they were before a cordon

**Found by** CI, on a busy machine. `TestKubernetesWorkloadIsKeptOffASpentRack` cordons the one node that has watts, and then makes a workload. That was passed, and its pod waited at the gate with no word of the limit.

**Cause.** By the log and the code, the check used one reading of the nodes for a second, whatever had changed. That one failure was not repeated.

**Fix.** It reads them again as soon as any has changed. It still spends at most a fiftieth of its time on that, so a large cluster's reading can be old. The pods' gate keeps the limits there.

**Test.** `TestNodesAreReadAgainOnceOneHasChanged`.
