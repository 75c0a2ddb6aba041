# Governing jobs that another scheduler starts

## The problem

splay could not be piloted. A site had to give up Slurm or Kubernetes first, and a job that splay had not started ran at the floor, because an agent raises only the accelerators of its assigned tasks.
All figures below are from simulated accelerators.

## Where the seam is

| option | why not, or why |
|---|---|
| The agent makes up local tasks for what it finds | It needs no controller, but has no job number. Scattering, billing and listing all hang on that, and each would need a second path. Not built. |
| The leader gathers reports in memory | A new leader would have to hear everything again, and calls would need forwarding. Not built. |
| **Nodes declare their work into the replicated state** | The job passes through `begin`, as a queued one does. The agent, the allocators, the ramp and the bill did not change. |

A declaration is a node's whole list, so a lost or repeated one does no harm. A task ends by the usual datagram, which carries its last meter reading.

## Gangs

Neither scheduler tells a node its gang's total of accelerators, and under Kubernetes a gang's pods may start minutes apart. Three ways were weighed.

- Growing the placement at each report would rewrite every task each time, so a gang of N nodes would cost N²/2 assignments. The ramp, the bill and the admitter also assume that an attempt keeps its size.
- Making the late nodes a second job would have the planner delay two halves of one job against each other.
- **Waiting for the count of members, or 2 s, and treating later growth as a new attempt** costs one placement in the usual case. A gang of 2,000 nodes takes 26 ms of the applier in all (`BenchmarkAdoptingAGangOf2000Nodes`).

The first version placed a complete gang without any node whose last job had yet to give up its cards. After an outage most nodes are like that, and each would have caused a new attempt. It now waits for them too.

## The shadow

The obvious way is to drop the guard's writes. But the agent would believe its limits, and so take real readings for cards that disobey, and the controllers would show a cap in force that nothing kept.
Instead a node in the shadow enrols with its floor equal to its peak. The agent then has nothing to choose, and the first promise stays true. The price is that the cap must cover the nameplate during the pilot,
and that a change of mode must reserve the floor anew.

The danger lay outside the agent: the unit files run `splay floor` at boot and whenever the agent stops. That would have throttled a production node that was only being watched, so `floor` now reads the mode.

## Notes, and no client in the agent

The kubelet's PodResources has no labels, so something must read the pods. A sidecar that writes the same files as Slurm's prolog leaves the agent with one interface, and no gRPC or Kubernetes code.
The hook finds its job by the driver's list of processes, which is the same under both schedulers and under none, where cgroup paths are not.

## Holding

Only the rule on the cap is held. The ramp's pacing needs each job's size and one decision at a time, which a licence cannot express. A reservation may exceed the free licences, so a cut needs no special case.

## Measuring goodput

Two sites run the same jobs side by side. Over 60 s the differences, adopted less submitted, were +0.0007, +0.0012, −0.0024, +0.0022 and +0.0009. That is too close to the limit of 0.005 for a test that must not flake, so the window is 150 s.

The first test of a lock threw the jobs into step once and waited for offsets. It took up to 44 s, because on the ramp unequal limits often parted the jobs before any offset was needed. The test now holds them together until one is ordered.

With five copies of that test at once on a loaded machine, one run in 20 failed: Slurm's steps hung on one node, and several guards were silent for a second. A stall of the disk under the mapped cards was the guess, though the kernel showed little pressure on it.
With the test's files in memory 20 of 20 passed, which is too few to prove the cause.

Kueue's own certificate manager waits for webhook configurations that name a Service, and never became ready on loopback. The test gives it the API server's certificate instead.
