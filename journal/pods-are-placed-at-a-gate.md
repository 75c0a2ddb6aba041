# Each pod of a workload is placed at a gate

This adds to [passing a workload only if every placement has watts](every-placement-has-watts.md).

## The problem

A check can give a workload's pods only labels, annotations, tolerations and one node selector (`PodSetUpdate` in Kueue 0.17.8). So a workload that fits only across feeders never started, and a pod that replaced another could land beneath a limit that had been spent since.

## Options

Only the last was built, so the others' faults are reasoned.

| option | its fault |
|---|---|
| Pass it and hope, as 18f9e967 did | Kubernetes may put every pod on one feeder, where they crawl. |
| Label a set of nodes for the workload | A label opens a whole node. Twenty pods of one accelerator could not start on two feeders that each power 12 of 16. |
| Refuse bindings by a webhook | The scheduler may offer the refused node again. |
| A scheduling gate on each pod, which the check lifts with an affinity | Chosen. Kueue's topology-aware scheduling gates pods too. |

## The design

The leader may divide a reservation among cells, which are the nodes beneath the same caps. A webhook gives the pods their gate. Whenever pods wait there, the check asks where they may go, and the leader first moves their part of the reservation to cells that have both watts and free accelerators. A pod that has watts wherever it could land gets no affinity, since the check knows nothing of memory or volumes. Nothing new is stored, but format 4 takes an admitted accelerator from the share that is beneath its own caps.

The check uses the gate only once the API server has called its webhook. So under an earlier manifest, or behind a firewall, it works as before and logs why.

## Wrong guesses

- The webhook's configuration was first named `splay`. Kustomize took that name in the ClusterRole for the ConfigMap's, and rewrote it, so the check was refused its own configuration. Only the real API server showed that.
- Division was at first the last resort. A gang that could land anywhere then kept the next one waiting until it had landed, where 18f9e967 passed both. It now comes first while others wait and a limit could not power them all.
- A pod that replaced one on a silent node was sent back to that node, whose work still counted as arriving.

## The cost

- The check may now patch pods and its own webhook's configuration. Whoever has its account can use the second to change any object.
- On a site of several feeders or racks, a running Job can make no new pod while the check is down, and such a pod waits while splay's controllers do not answer.
- A pod that was sent to a cell stays pending if no node there has the memory or the volumes that it needs.

Nothing was run with the check inside a pod, so the path through its Service is untested.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- Workloads then wait, by priority and then by age, until splay has reserved their watts. They start no faster than the swing budget allows, and `kubectl describe workload` says why one waits. The watts stay reserved until the workload ends, so a pod that replaces another finds them. Pods outside Kueue are not held, and one that the caps cannot power crawls until they can. So does a pod that has grown since its workload was admitted, as by a LimitRange's new default.
- splay answers after a queue's other checks have. A workload that the caps could not power even if all other workloads ended gives up its quota once a smaller one needs quota, and returns to the queue when it fits. One that Kueue admitted in part returns when that part fits.
- If a cut of a cap or a named limit leaves the running jobs under the least level for 10 s, the check evicts workloads until the rest have that level, the lowest priority first and then the newest. It also evicts those that have lost their watts before any pod began. It takes only a workload whose priority in Kueue is negative, or whose pods have the annotation `splay/sheddable: "true"`. Workloads that share a `splay/gang` go together, and only if all of them allow it. Kueue queues an evicted Job again.
- A workload is left to Kubernetes only if every feeder and named limit could power it on whichever free nodes its pods may get. If too few accelerators are free, the busy nodes count too. The pods' selectors, tolerations and flavors narrow those, and so does a cordon. Only the accelerators that are allocatable count as free. The nodes' names must be the same in splay.
- If some of those nodes lack the watts, the check gives the first pods a node selector for one feeder that has them, or else for one rack. A pod that replaces one of them is not bound by that. The check needs these labels for that:
- A workload also waits while it could take the nodes that another's pods have been kept to, or lose its own to pods that are on their way. That lasts until those pods have landed, and for 15 s at most.
- Unless all the nodes are in the shadow, a pod that replaces another has that gate too, and is `SchedulingGated` until some free node has watts for it. It also waits while splay's controllers do not answer, and no such pod can be made while the check is down. Nor can any pod with accelerators that Kueue queues by itself, as for a StatefulSet; its owner tries again.
- The API server must be able to reach the check's port 9443. The check passes nothing in its first 10 s unless it has. After that it logs "pods cannot be placed", and uses only selectors, which then bind all the workload's later pods too. A workload that no one feeder or rack can power then waits.
- With topology-aware scheduling, a workload gets no selector, and waits for the watts of the nodes that Kueue has chosen. If those could never power it, and it has given up its quota, it returns to the queue after five minutes.
