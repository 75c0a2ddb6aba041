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

When one pod of a Job ended and another job took its cards, the node ended the whole task. The pod that was left sat at its floor for 2 s, and came back as a new job.
Shrinking at every declaration would mend that, but a gang whose pods end one after another would begin an attempt for each, and learn its rhythm again each time. So a job shrinks only when its cards are wanted.
The node still ends such a task, but only once the controllers have answered. If they could shrink the job, that end names an earlier attempt and changes nothing. So one rule serves controllers of either version.

## Slow starts under a slack cap

32 jobs of one card, started together on an idle site with a cap five times their draw, ran at 0.58, 0.62, 0.63, 0.63, 0.63, 0.64, 0.81 and 0.93 of their speed in successive 10 s.
Two other causes were tried. A change from the shadow cost 16 jobs only their first 10 s (0.74), and eight jobs that idled for 70 s before computing ran at 0.95.
With `splay swing set 50kW` the 32 jobs ran at 0.99 and then 1.00. So the cause is the swing's band, whose top is the last minute's lowest draw plus 0.8 of 3 U. The site went from 4.2 kW toward 19.1 kW, and 3 U was 8.0 kW. splay's own queue pays for the same rise by leaving jobs queued.
Exempting adopted jobs would break the fourth promise, so they are not exempt.

## Work that is neither started nor adopted

A node in mode `schedule` could adopt whatever it finds, but then a stray process would be given watts on a site that never asked for that. It could also take such cards out of service, which needed no new field,
but a resident daemon would then keep every job off a healthy node. So it only reports them. It asks the driver only about cards that have no task, because a job's own container need not descend from its supervisor.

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

Two sites run the same jobs side by side. Over 60 s the differences, adopted less submitted, were +0.0007, +0.0012, −0.0024, +0.0022 and +0.0009. That is close to the limit of 0.005, and one later run failed with −0.0050. A window of 150 s was tried and undone, since it averages a difference away.

The test threw both sites' jobs into step as the measurement began. In the next 3 s a site lost from 5 to 11% of its speed, against 3.6% otherwise, by where its jobs had been. The submitted jobs always start a little sooner, so the two sites got different jumps: over 8 runs the mean difference was −0.0019.
In 8 later windows of the same runs, when the sites had been in step before the jump, it was 0.0000, so adopted jobs recover no more slowly. The jump now comes 6 s before the measurement. What is left has a standard deviation of about 0.0013.

In 14 later runs the differences were within 0.0038, with a mean of −0.0007. Each job's speed differs by up to 0.04 between runs on either site, probably by what has been learnt of its curve in the first minute. One more run, on a machine with four times as many runnable threads as processors, failed with −0.0060.

About one run in 20 still failed on a busy machine, so 24 sites were traced every 2 ms. What the steady limits cost hardly varied (0.028 to 0.031). All the rest was time that a job computed under its resting limit, at an edge: 0.003 to 0.010, on adopted and submitted sites alike, and it lasted through the window. Each site settles on its own shares for the gang that is half of it and for the two jobs of four cards. The jump was not the cause: with no jump, and with each pair of jobs begun in the same instant, that loss had the same spread.
The difference of one pair thus has a deviation of 0.002 about a mean of −0.001, and a limit of 0.005 fails by chance. The test now judges the mean of three pairs of fresh sites, with the same jobs, warm-up, window and limit. A longer window would average away a loss that comes early in every run, and this does not. Each pair must still keep to the cap. An independent tester (a model) judged that this catches a steady loss more surely, but would pass one bad pair, so on that advice no pair may differ by over 0.008. A loss of 0.005 to 0.008 in one pair alone now passes.

The first test of a lock threw the jobs into step once and waited for offsets. It took up to 44 s, because on the ramp unequal limits often parted the jobs before any offset was needed. The test now holds them together until one is ordered.

With several copies of that test at once on a loaded machine, Slurm's steps sometimes hung on one node. A stall of the disk under the mapped cards was the first guess, and it was wrong: with the files in memory one run in 80 still failed. Its slurmd (22.05.8) had died of a corrupt heap while it launched eight jobs' steps at once.
The test now starts its jobs one at a time. That also cut the time to break the lock, from up to 56 s in 80 runs to up to 25 s in 20. When all 24 jobs started at once, the band held them at their floors until the idle site had left the minute, and no delay can slow a job that is at its floor.

Kueue's own certificate manager waits for webhook configurations that name a Service, and never became ready on loopback. The test gives it the API server's certificate instead.

## Speeds beneath real schedulers

These were measured at or before bf03b58, and not since.

### Why jobs are slow at first

splay lets the site's draw rise by only the swing budget in a minute, however high the cap is. Its own queue spaces starts out to fit that. Another scheduler does not, so jobs that start together share the rise.
Many small jobs that fill an idle site are slowed the most. These speeds are of commit 7370556, from 32 simulated accelerators under a cap that never binds:

| jobs that start together | in the first minute | in the next 40 s |
|---|---|---|
| 4 of 8 accelerators | 1.00 | 1.00 |
| 16 of 2 | 0.84 | 0.99 |
| 32 of 1 | 0.62 | 0.91 |

If your feed allows a faster rise, say so with `splay swing set`. With a budget of 50 kW, the 32 jobs ran at full speed from the start.

### What has been tested

`.ci/beneath` runs real schedulers over stand-ins for NVIDIA's driver, so **every figure here is simulated**. None of this has run on a real accelerator.
It takes about four minutes on 32 cores.

| | Slurm 22.05 | Kubernetes 1.34, Kueue 0.17 |
|---|---|---|
| goodput of 7 jobs on 4 nodes for 150 s, capped at 86% of their peak | 0.9630 to 0.9634 | 0.9618 to 0.9640 |
| the same jobs submitted to splay, at the same time | 0.9619 to 0.9629 | 0.9623 to 0.9643 |
| time to break a lock of 24 gangs | 4 to 17 s, in 40 runs | 10 s, in one run |

The goodput is the range of three runs, in which the two sites differed by 0.0012 at most. In each, the limits stayed under the cap, a start was held until the cap was raised, and killing every process of splay's ended no job.
Other tests show that Slurm is told of bad nodes and lost time, that small jobs do not starve a large one, and that a Job outlives one of its pods.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- A job that starts when the caps have no room for it is listed and billed, but is not admitted. It gets only the watts that the admitted jobs could not use even at their peaks, so on a busy site it stays at its floor. `splay jobs` says so. Such jobs are admitted by priority and then by age, ahead of any job that has yet to start. If a running job grows, only its new part waits. Where the caps cannot power every accelerator, even a job that fits waits about a tenth of a second to be admitted.
- In mode `schedule`, work that splay did not start is held at the floor. That mode is the default only on a node that is idle when it enrols. A node can change to or from `schedule` only while splay lists no job on it.
- In an emergency, run `splay unlimit` on the node as root. It stops the agent, waits up to 5 s for the controllers to reserve the node's peak, and restores the old limits whether they do or not, and it lasts through reboots. If the controllers cannot reserve the node's peak, it warns that **the cap no longer holds for that node**. If they heard the request, they still count the node at its peak, and slow the others for it. To govern the node again, run `splay unlimit --undo` and start the agent.
