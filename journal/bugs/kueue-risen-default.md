# Pods that were made after a default had risen counted too little

**Found by** a developer (a model), as the cost of [the fix for a later default](kueue-later-default.md).

**How it showed.** A workload was passed with a default of one accelerator, and its namespace's LimitRange was raised to four before its pod was made. A workload of eight was then passed too, with power for nine in all.

**Cause.** An admitted workload kept the default that it was passed with, but Kubernetes gives each pod the default of the moment when it is made. The check read no pods, so it learnt of the difference only once they ran.

**Fix.** While a namespace's default is above the one that an admitted workload was passed with, the check lists that namespace's pods every 5 s. The workload's pods count with what they have, and those that are missing with today's default. If the list fails, all count as missing.

**Other options.** Kueue sets the `PodsReady` condition only with `waitForPodsReady`, so it would not serve most sites. splay's own view of the nodes shows no pod that lacks an accelerator. A watch of all pods would cost every site memory for a rare case.

**Cost.** The check has the right to list pods. A slow list delays its answers by up to 2 s.

**Still open.** A pod that is replaced takes the new default without any admission, and its watts may have been given away by then. The check counts it within 5 s, but cannot hold it. Keeping those watts free in case a pod is replaced is [the earlier bug](kueue-later-default.md), and a check can set a pod's labels, annotations, node selector and tolerations but not its resources. Only evicting a running workload would do, which splay never does. `TestAPodThatIsReplacedAfterADefaultHasRisenWaitsForPower` is expected to fail.

**Tests.** `TestPodsThatAreMadeAfterADefaultHasRisenAreCounted` and `TestPodsAreReadSeldomAndOnlyAfterADefaultHasRisen`.
