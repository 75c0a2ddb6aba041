# Earlier figures of failures

These left [the results](../docs/results/failures.md) when that page was measured again. The accelerators are simulated in all of them. The simulated outages, the rolling restart of agents, the wider check of the promises and the curtailment by a quarter were not run again.

## Outages

These are of `splay sim` on the site of `scenarios/halvard.json`, at commit 11724a18, with one seed and one event at 60 s. Its cap is 60 MW, its calm goodput is 0.978, and an equal fixed limit gives 0.948. The runs last from five to eight minutes.

| event | largest move in 5 s | goodput | slowest job | ballast |
|---|---|---|---|---|
| The network is out for 10 s. | 7.7 MW | 0.976 | 0.95 | 0.5% |
| Three of five controllers are dead for 60 s. | 3.9 MW | 0.971 | 0.95 | 1.8% |
| Half of the nodes are cut off. | 8.5 MW | 0.969 | 0.94 | 2.3% |
| A round trip takes 200 ms for two minutes. | 8.9 MW | 0.966 | 0.95 | 3.3% |

Each passes 3 U, which is 3.9 MW, within the minute of the fault. The last breaks the promise, since too few leases lapse to excuse it.

On accelerators with no ballast, the draw moves by 11.3 MW in 5 s if the network is out for 0.6 s, and by 14.1 MW if it is out for 10 s.

These are of `splay bench`, once each on four cores:

| site | faults | goodput | slowest job | swing | ballast |
|---|---|---|---|---|---|
| 200 nodes under 2.4 MW, for 170 s | None | 0.977 | 0.95 | 0.8 U | 0.1% |
| | The network is out for 0.6 s, and the majority for 5 s. | 0.974 | 0.94 | 2.9 U | 0.6% |
| 8 gangs on 64 nodes, for 110 s | None | 0.966 | 0.93 | 1.2 U | 0 |
| | For 64 s, an agent is killed each second for 2 s. | 0.929 | 0.88 | 1.2 U | 0 |

From 3 s into the loss of the majority, the jobs ran at 0.948, as under a simulated fixed limit. The draw moved by at most 15% of the cap in 5 s. A borrowing node that was cut off was within its allocation after 405 ms at the median and 465 ms at the worst, in 113 trials. The restarts cost 3 s of the site's work.

## Losing a controller

`splay bench scenarios/live/failover.json --out run` kills, freezes or cuts off one of three controllers 51 times, usually the leader, on a full site of 100 nodes. No lease lapsed. The slowest of 8,600 submissions was acknowledged in 411 ms.

## A real job's restarts, beside Slurm

A `torchrun` job of two nodes met each fault three times, on a site of six nodes with a full queue. It resumed from its latest checkpoint every time. The figures are seconds from the fault, at commit a689b105 and with Debian's Slurm 22.05.8. **The machine was shared and very busy**, and each site had two cores that other work also used.

| fault | scheduler | both ranks begin | the scheduler's part | the checkpoint is loaded |
|---|---|---|---|---|
| A worker is killed. | splay | 2.3, 4.0, 2.0 | 0.5, 0.6, 0.6 | 10, 21, 9 |
| | Slurm, by a requeue | 8.9, 8.8, 8.9 | 6.7, 6.6, 6.3 | 20, 16, 22 |
| | Slurm, by a loop in the batch script | 2.5, 2.8, 1.6 | 0.3, 0.3, 0.3 | 9, 16, 8 |
| A node dies. | splay | 13.5, 12.9, 12.8 | 13.5, 12.9, 12.8 | 27, 23, 20 |
| | Slurm, by a requeue | 22.2, 21.5, 21.1 | 21.3, 20.2, 20.3 | 33, 37, 28 |
| | Slurm, by a loop in the batch script | 14.3, 15.6, 15.8 | 14.3, 15.6, 15.8 | 27, 25, 22 |
| A worker hangs. | splay, with a span of 20 s | 22.6, 23.2, 21.7 | 0.9, 1.5, 0.9 after the span | 36, 31, 29 |

The scheduler's part leaves out the time that it waits for `torchrun` to exit. Against Slurm's requeue, splay's part is a tenth as long after a crash. After a death splay is only 1.6 times as quick, since both first wait out 10 s of silence. A loop in the batch script is a little quicker than splay after a crash, and a little slower after a death. Its spare node runs no other work, and it ends if the node that runs the script dies.

Each node had namespaces of its own for its network and processes. To die, it lost its link and then all its processes, so that its peers heard nothing. The job trained with PyTorch 2.13 on processors, made a step each second, and set the draw of stand-in cards. Each attempt ran for a minute before its fault. The script is not part of this project.

- **splay** had one controller, a swing budget of 10 MW, and `--retries 9 --spares 1 --stall-after 20s`. A preemptible job ran on the spare, and ended at once when told to.
- **Slurm** had `SlurmdTimeout=10`, `MessageTimeout=3`, `TCPTimeout=1`, `KillWait=10`, `RequeueExit=1-255`, `AuthInfo=cred_expire=5` and `SchedulerParameters=batch_sched_delay=0,sched_interval=1,bf_interval=1,sched_min_interval=0`. The job ran `srun --kill-on-bad-exit` on whole nodes, in a partition that preempted the other jobs. For the loop, it had three nodes and `--no-kill`, and ran `srun` again 0.1 s after each failure.

In an earlier trial with shorter attempts, Slurm's requeues took 7.8 s and 17.9 s. The expedited requeue of Slurm 25.11 was not tried.

## The promises, checked from outside

`go run ./tools/promisecheck` loads a live cluster through its public API while controllers and agents fail. It records what every client sent and received, and judges that record against every promise except the swing.

An independent checker (a model) made a wider check of that kind, with a harness that is not part of this project. Each run had 16 nodes on one machine, with allocations and a wiring of five levels and two cords.

| | at 8a13ed94 | at 0f42ec8c |
|---|---|---|
| runs | 10 | 4, shorter |
| faults | 767 | 260 |
| losses of the majority | 57 | 5 |
| old or empty disks | 11 | 3 |
| restores; upgrades from 064e19d; sealed phases | 4; 2; 2 | 2; 1; 1 |
| orders of a cap or a lower named limit | 410 | 111 |
| curtailments, all of them met | 48 | 15 |
| recorded calls | 130,681 | 24,352 |
| acknowledged jobs | 5,172 | 1,668 |

No acknowledged job was lost or doubled, but for those that a restore is meant to forget. The grants passed no cap or named limit, no guaranteed swing was passed, and every read was linearizable or marked stale. Once at 8a13ed94, while the machine was starved, a node drew more than its grant for 28 ms after its lease ended. [The journal](the-last-check.md) has the method, all that fired, and what was not checked.

## Curtailments

These sites have nodes of 20 simulated accelerators on two feeders, and a cap of 30 kW a node. The first has a quarter cut on a ramp of 180 s, loses its leader on the way down, and protects a tenth of its accelerators. The second is cut to five sixths of its floors, and seven tenths of its jobs are preemptible. Each row is one seed of `splay sim`, or of `splay bench` on four cores.

| site | highest draw, of the curtailment | swing, of the budget | slowest protected job | goodput | slowest job | ballast |
|---|---|---|---|---|---|---|
| a quarter off, 500 nodes, simulated | 0.945 | 0.84 | 0.999 | 0.922 | 0.89 | 0.1% |
| the same, 100 nodes, live | 0.958 | 0.96 | 0.998 | 0.892 | 0.88 | 0.8% |
| under the floors, 500 nodes, simulated | 0.990 | 0.63 | | 0.738 | 0.67 | 0.0% |
| the same, 100 nodes, live | 0.994 | 0.65 | | 0.736 | 0.66 | 0.0% |
