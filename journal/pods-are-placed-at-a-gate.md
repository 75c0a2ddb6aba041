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
