# A workload is passed only if every placement has watts

This changes how [the admission of other schedulers' jobs](admitting-a-real-placement.md) treats a gang whose nodes are not chosen.

## The problem

Kueue asks before its pods have nodes. splay passed a workload if the racks could power it on some free accelerators, or the feeders between them. Kubernetes could then choose others, and the pod crawled. Feeders and named limits each had their own sums for this.

## Options

Only the last was built, so the others' faults are reasoned.

| option | its fault |
|---|---|
| A webhook on each binding | Every pod of the cluster waits for splay, and the scheduler may offer a refused node again. |
| splay chooses the nodes, and labels them for the workload | The check needs the right to change nodes. It knows nothing of memory, volumes or affinity between pods, so it would pin pods where they cannot run. |
| Pass only if every placement has watts | One spent rack with free accelerators stops its whole feeder. |
| The same, within the nodes that the pods may get, and with a selector for a feeder or a rack where that helps | Chosen. |

## The design

A cell is the nodes that are under the same caps. For the site, then each feeder and then each rack, the leader works out the most that could come beneath each cap: the gang, and the gangs ahead of it that may land there too, up to the free accelerators. The first region in which all caps have that room is reserved. One sum now serves feeders and named limits.

A reservation for a rack names one of its nodes, which stands for all. So nothing new is stored, and the applier counts it under the rack's limits.

`TestSearchForAHeldGangThatLandsWithoutWatts` lands held gangs at random on 300 random sites, and finds none that waits for watts.

## The cost

- A workload that is larger than a rack waits while any rack that it could reach is spent and has free accelerators, and keeps its watts from those behind it.
- One that no feeder can power is refused by the feeder's name, where it used to start and take its chance. Kueue's topology-aware scheduling lets it run, and so does an affinity of its own. `TestAWorkloadThatNoOneFeederCanPowerStarts` had required the chance, and is now expected to fail, which an independent checker (a model) calls a regression.
- Without the label `splay/rack`, a small workload waits in the same way. `TestAGangWithNoNodesWaitsUntilTheRacksCouldPowerIt` had held two gangs that could both land on a rack with watts for one, and now keeps the second to the other rack.
- A search visits every rack. On a simulated site of 12,000 nodes in 1,500 racks, with 256 claims that waited, the first version took 2.4 s for a plan. Gangs that are alike now share a search, and the site's cap is tried first. That plan takes 65 ms, or 290 ms if no two are alike. Each figure is from one run on a busy machine.

## What is left

[A gate for each pod](pods-are-placed-at-a-gate.md) has since ended this, and the first three costs.

A selector is given once, as the workload is passed. A pod that is placed much later, as a replacement is, may land beneath a limit that has been spent since. Counting every running gang as one that may land anywhere would keep all racks from ever filling, and keeping every workload to one rack would leave large ones none. Only a check on each binding would mend that.
