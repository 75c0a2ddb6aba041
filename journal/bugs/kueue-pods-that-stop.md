# Pods that had ended or were stopping counted as other work

An independent tester (a model) found that an urgent workload was set aside in favour of its own victim, if the victim's pod took over 5 s to stop. It also found that workloads waited beside the idle accelerators of a Job whose last pod ran on.

**Cause.** The check took whatever was not an admitted workload's for lasting work. And an adopted job keeps the accelerators of an ended pod, so as to keep its rhythm, which `GetRoom` reported as in use.

**Fix.** The pods of a workload that is evicted, finished or gone hold their watts until they stop, and no longer make another workload too large. `GetRoom` counts what each node has declared. The replicated state is unchanged, so splay's own queue still counts the idle accelerators.

**Tests.** `TestAWorkloadKeepsItsQuotaWhileItsVictimStops` and `TestTheRoomLeavesOutTheAcceleratorsOfPodsThatHaveEnded`.
