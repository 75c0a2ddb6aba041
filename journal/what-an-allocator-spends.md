# What an allocator spends on a standing site

## The problem

At full size an allocator served 15,000 standing nodes for each core, and the target is 30,000. The allocators read 1.8 datagrams for each node and second, while the agents sent only 1.3. [The last entry](the-servers-cost-at-full-size.md) had removed the scans, and had left a flat profile.

## The method

One machine holds about 10,000 live nodes, so an allocator's cost at full size was measured in two parts. Both are live, on an Intel Xeon virtual machine that other work shared, and the accelerators are simulated. The old program is 31412b8a, and the new one is that with this entry's changes.

| part | the run |
|---|---|
| its own nodes | `tools/gigawatt -nodes 10368 -live -sealed -lift 35 -apart 8 -faults=false`, with one controller and four times the swing budgets, so that it is calm after 45 s. Two allocators have 5,184 nodes and one core each. **One is the old program and one the new**, through `--allocator-machines`, so both meet the same noise. |
| the other servers | `tools/gigawatt -nodes 2610 -feeders 145 -live -sealed -apart 2 -faults=false`, with `--allocators 24 --stand-from 1`. That has the full site's servers and feeders, and 108 nodes to an allocator. Old and new took turns. |

Processor time is from `/proc/PID/task/*/schedstat`, and profiles are from `perf record -g -e cpu-clock`. Neither part has the full site's heap of 0.6 GB, or a network card.

## The roofline

A calm node sends about 1.1 heartbeats a second. An encrypted echo on the same sockets costs [about 8 µs](lease-beat.md), and coding a heartbeat and its answer costs 1.8 µs with warm caches (`codec`: `BenchmarkHeartbeat`). That makes 11 µs for each node and second, or 0.056 of a core for 5,184 nodes. To vouch for its answers, an allocator must also exchange 400 pings and pongs a second each way with five controllers, which is about 0.01. So **the limit is about 78,000 nodes a core** on this machine. The old program took 3.0 to 3.8 times the least time, and the new one takes 2.1 to 2.7 times.

## Where it went

**A third was the servers' talk.** This is what one of 24 allocators sent to the other servers in a second. The first column was counted, about 15 s after the nodes' start. The second follows from the code, and the kernel's count of all datagrams fell from 99,000 to 52,000 a second.

| datagrams | before | after |
|---|---|---|
| pings and pongs to controllers | 400 | 400 |
| pings and pongs to allocators | 1,200 | 460 |
| loads | 280 | none of their own |
| levellers' memories, in three parts each | 1,000 to 1,200 | 36 |

That is the 0.5 for each node and second that no agent had sent. The leader's steering adds about 40 datagrams a second to each allocator.

**The rest was mostly waiting for memory.** A node's records lie in a dozen objects, and are read once a second, so none is in the cache. Every function that first touched one showed 1 to 3% of the profile, and the maps showed 5%. A wake-up also found the processor cold: with about 14 requests in a batch, decoding took twice its warm time.

**Of the leader's rounds**, three quarters was the steward, which counted every server's feeders again for each feeder.

## What each change gains by itself

| change | measure | before | after |
|---|---|---|---|
| The loads go with the pings, a resting feeder's two servers ping ten times a second and not forty, and its memory goes to the standby alone. These three were not timed apart. | an allocator among 29 servers, in cores, three runs | 0.074, 0.074, 0.074 | 0.041, 0.077, 0.044 |
| A batch's records are prefetched. | 4,320 nodes in the rise, side by side, three windows of one run | 0.157, 0.181, 0.224 | 0.149, 0.167, 0.207 |
| | `allocator`: `AColdBatch`, 32 nodes | 60 µs | 30 µs |
| A batch may gather for longer. The trial had a fixed 6 ms. | the same windows, with the prefetch on both sides | 0.149, 0.167, 0.207 | 0.128, 0.139, 0.172 |
| The steward counts feeders once in a plan. | `lease`: `Plan`, forty times a second | 0.73 ms | 0.08 ms |
| A crowd of packed agents reads one word of each loop, and not two channels. | that scan's part of an agent's profile | 6.1% | 3.0% |

In the run that gave 0.077 the machine was disturbed, and the agents took twice their usual time too. The crowd's gain is under the noise of its total, which stayed at about 330 µs for each node and second.

These are the prefetch and the beat together, in cores for 5,184 nodes, in three runs side by side.

| | old | new |
|---|---|---|
| early in the rise | 0.264, 0.439, 0.255 | 0.228, 0.418, 0.205 |
| calm | 0.138, 0.174, 0.121 | 0.113, 0.137, 0.099 |
| the giant's start | 0.218, 0.232, 0.157 | 0.178, 0.193, 0.133 |
| calm, with the servers' talk added: nodes for each core | 21,000 to 27,000 | **29,000 to 37,000** |

The last row is a sum of two runs, and takes the talk as 0.074 and 0.043. The old program does better here than the 15,000 of the full site's machines. If those gain the same factor of 1.4 they come to 21,000, so **this does not show that the target is met at full size**.

## What it costs

- A standing node's answer waits for up to 5 ms in the socket, where it waited for up to 2. The beat shortens to 2 ms as the requests come faster, so a burst waits no longer than it did. A site that does not stand keeps the old beat.
- A resting feeder's standby finds that the primary is down within 175 ms, where it took 100. A standing node tries the standby only after 200 ms, and the controllers still ping in every round.
- A new primary that was not the standby has the leveller's memory only once the standby or the old primary has passed it on.

Of 652 digests of the scenarios and the fault searches, only the six of `TestStandingSearch` differ, as they must when its messages change. That search passes on seeds 1001 to 1084. The prefetch instruction and the crowd's change came after that comparison, and decide nothing.

## What failed

| trial | result |
|---|---|
| Prefetching with plain loads, which are portable | 33 to 46 µs for the cold batch, against 30 with the simulator's prefetch instruction. The two now share that. |
| A short path for varints of one and two bytes | Decoding went from 1.23 to 1.14 µs in the better runs, which is under 1% of an allocator. Not kept. |
| Prefetching eight nodes ahead in the status's sum of silent nodes | With a node missing from every feeder it went from 34 or 61 ms to 24, but with one feeder in ten from 4 or 7 ms to 12. Prefetching only the short feeders' nodes gained nothing. Not kept. |

I guessed that the prefetch would save a fifth, and the beat little. It was the other way round: the prefetch took 330 samples out of `Serve` and cost 180 itself. I also took the reads' tail near 100 ms for a timer, and found none on their path that would explain it.

## The slowest reads

They were profiled with `tools/fullsite` and the reader of `splay bench --reads`, on loopback, and **were not made faster**. One job took 1 ms typically, so its 20 ms at full size is not computing. By the code it is up to four round trips and a sync: to a follower, to the leader, for the read's index, and to store the job's energy. The status took 32 ms, nearly all in the sum of silent nodes, since every feeder there misses some. A real site with a dead node in most feeders will pay that too.

The slowest 1% of the reads of jobs, nodes, metrics and the status took 40 to 125 ms, so they probably all wait for the state's loop. Its largest single cost in that run was `StillOnTrial`, which reads every node beneath a limit on trial. In the same runs, of both programs, a node's enrolment had not ended after 20 s. That is [an older bug](bugs/a-newcomer-waits-for-steps-that-nobody-hears.md).

## What is left

This is a calm allocator of 5,184 nodes now, without the servers' talk.

| work | part | what would remove it |
|---|---|---|
| sending and receiving | 20% | Fewer heartbeats. |
| coding | 19% | A heartbeat that leaves out its claims, or generated code. |
| serving a node, with the prefetch | 21% | A quarter is the leveller's record, which a sealed site keeps only for its telemetry. |
| rounds: surveys, corridors and racks | 13% | |
| the cipher | 6% | |
| allocating and collecting | 6% | A request makes about eight objects, in the corridor's report and grant. The keeper and the simulator both keep pointers to those, so reuse needs a rule of ownership first. |
| waking | 5% | |

Two savings in the talk were left. Followers could ping allocators ten times a second, which would save 240 of an allocator's 900 datagrams. But a new leader judges servers by the stalls that it saw as a follower. And the leader sends every allocator the steering of all 145 feeders, at 16 kB, which is a burst of about 480 datagrams from its lease loop twice a second.

A packed agent spends 13 to 18% on fetching its own records, 9% on sleeping and waking, and 4% on reading the clock. The rest is the real agent's work, and is flat.
