# How do real agents reach a simulated plant?

## The problem

The plant has to be outside the agent, or it could not meter a dead one. It has to be exact to a few milliseconds, since the claim under test is "at the floor within 500 ms" with
25 ms to spare. It must not be stoppable by a frozen agent, and cheap enough that 2,000 agents measure splay and not the plant.

## Options

Only the last was built; the others were ruled out on paper.

| design | why not |
|---|---|
| a call over a socket for each read and write | A system call and a wake-up of the plant for each of about a million reads a second at 2,000 nodes, and the cost lands in the agent's 2%. |
| a piece of the plant in each agent | It dies with the agent, and gangs span nodes. |
| shared registers only, sampled each step | The meter is then as late as the plant's scheduling: it woke up to 33 ms late on a busy machine, more than the guard's margin. |
| **shared registers for reads, and rings of time-stamped writes** | kept |

The rings make lateness harmless to the meter: a limit written at t acts at t + actuation whenever the plant gets to it. A step takes only entries stamped before it began. Without
that rule, a scan could see node B take watts and miss node A, earlier in the scan, hand them back, and report a breach that never was.

What stays inexact is on the safe side: sensors and read-backs are up to a step old, and a simulated job's hook is answered a step late, because the plant must not wait for an agent.

## Faults

Every link has a controller at one end, so the controller imposes delay, loss and partitions for both directions, and agents have no fault code at all. Network namespaces would be
more real, but need root and do not fit `go test`.

## What it showed

- `small`: 0.9690 live against 0.9694 simulated in the first run, at a load average of 160; 0.9724 against 0.9725 with later tuning. The slowest job was 0.913 against 0.952
  in the first, and 0.940 in both in the second. The first gap was not explained.
- A scenario with every kind of event: goodput 0.605 live and 0.599 simulated, and the same count of jobs in each state.
- The meter can fail. With a guard that cuts 100 ms after the lease's end, the bench reported 625 ms to the floor and a broken lease promise.

## A wrong guess

Killing guards was first judged as killing agents, and "broke" the lease promise because the nodes kept their leases, as they should. It is now judged as a bad sensor is.

## Live runs up to c5e4e74

One AMD EPYC virtual machine of 32 cores, on loopback, with other work keeping most cores busy. Accelerators are simulated, with 50 ms of actuation. Every promise held in each run.
The figures for goodput, swing and ballast here are of release c5e4e74 or before; the results have today's, simulated.

### A small site

`splay bench scenarios/small.json --out run`: 24 nodes, and the leader is killed.

| | live | `splay sim` | static capping, simulated |
|---|---|---|---|
| goodput | 0.9727 | 0.9728 | 0.9477 |

No lease lapsed. An agent and its guard took 0.9% of a core on average and 1.2% at most, and at most 30 MB, counting the program's own pages once.

### Against the last release

`small.json`, cut to 70 s with the leader killed at 55 s, on an otherwise idle machine. The two versions ran in turn, three times each, and no lease lapsed. The release cannot run rough cards or a rating, which is where the newer version gains.
On these kind cards **the newer one does 0.004 less work**.

| | 36032d4 | 41e7c44 |
|---|---|---|
| goodput | 0.9727, 0.9728, 0.9727 | 0.9688, 0.9685, 0.9689 |
| slowest job | 0.924 in each | 0.915 to 0.916 |
| processor time of the whole run, s | 105, 99, 98 | 100, 92, 101 |
| round trip of a renewal, p99, ms | 3.4 in each | 3.3 to 3.5 |
| the killed controller's time to rejoin, ms | 78, 96, 76 | 179, 114, 146 |
| a controller's memory, MB | 34 | 42 |

### Time to the floor

`splay bench scenarios/live/floor.json --out run`, and again with `--hit-guards`: 100 nodes, hit 25 at a time. The time runs from just before the fault is ordered until the plant
shows every limit of the node at its floor.

| fault | trials | median | worst |
|---|---|---|---|
| node cut off | 300 in each run | 414 and 409 ms | 468 ms |
| agent frozen | 300 | 409 ms | 471 ms |
| agent killed | 300 | 65 ms | 90 ms |
| guard frozen | 300 | 254 ms | 313 ms |
| guard killed | 300 | 63 ms | 92 ms |

### Losing a controller

`splay bench scenarios/live/failover.json --out run`: 100 full nodes under a cap that binds, three controllers, 51 faults of 2 s, and a submission about every 30 ms.
**No lease lapsed.** The table gives the longest that a submission waited for its acknowledgement.

| | killed | frozen | cut off |
|---|---|---|---|
| the leader (41 faults) | 398 ms | 403 ms | 460 ms |
| a follower (10) | 15 ms | 14 ms | 31 ms |

### Routine operations

`go test ./test/e2e -run Operations -hitless -v`: 50 full nodes, counting lapses by the meter.

| operation | leases lapsed |
|---|---|
| rolling restart; step down; add a controller; remove the leader; replace a dead one; replace a live one; drain; back up | 0 |
| lose every controller and its disk, and restore | all, since no lease can outlast every controller; the jobs ran on |

### Breaking a lock

`splay bench scenarios/live/lock.json --out run`: 200 like jobs on 100 nodes are thrown into step, with telemetry lagging 1.5 s.

| seconds after the lock | before | 0 | 3 | 6 | 9 | 12 | 60 |
|---|---|---|---|---|---|---|---|
| swing over the next 3.5 s, kW | 34 | 1,159 | 850 | 593 | 382 | 31 | 17 |

### Rough cards, and a stall

`splay bench scenarios/live/rough-surge.json --out run`: 60 nodes under a rating, whose cards block each write for 2 to 10 ms and take up to 250 ms more to obey it. No guard was killed, and no lease lapsed.

| | goodput | writes a card a second | part of the rating used |
|---|---|---|---|
| live, first run | 0.9715 | 1.16 | 3% |
| live, second run | 0.9725 | 1.01 | 2% |
| live, third run | 0.9718 | 1.07 | 3% |
| `splay sim` | 0.9716 | 1.16 | |

Live runs vary: of two with earlier builds, the worse scored 0.9662 against 0.9726 in `splay sim`.

`splay bench scenarios/live/stall.json --out run`: storage hangs for 10 s, twice, so that 80 jobs on 40 nodes fall quiet and then start together.

| | goodput | swing | ballast, as a part of the energy |
|---|---|---|---|
| live | 0.8975 | 2.48 U | 4.5% |
| `splay sim` | 0.8947 | 2.52 U | 4.6% |
