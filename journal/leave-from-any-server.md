# Leave from any server

## The problem

Every live run of 125,000 nodes broke the promise of leases. A standing node has leave for 2 s and asks once a second, so it has one second in which to find somebody who answers. The servers' machines stall for 0.3 to 1 s, and after three stalls [a silent server is excused for 3 s](backing-off.md). Only the node's own server could give leave. So one long stall, or any death after a few short ones, lapsed its nodes.

The limit is plain. A node need never lapse while one server that has a majority can be reached within that second, and it costs one more datagram to ask that server.

## The options

| option | why not, or what it gave |
|---|---|
| Excuse a server for less than the leave. | Each stall would move feeders again, which is what collapsed the site. Not tried. |
| Make the leave longer. | That weakens the promise. |
| The standby gives a lease, as it does elsewhere. | The node then asks two servers ten times a second, which was [the cold start's collapse](standing-nodes.md#the-cold-start). |
| **Any server prolongs the leave, and the session stays where it is.** | Kept. Leave says nothing about watts, so the cap's proof is as it was. `test/model/standing.pml` shows that the node is still asking or being called whenever a recount waits for it. |

The server decides, by setting the leave in its answer. So a new agent does as before with an older server, and an older agent ignores it. No leave is given while every allocator is late, since the whole site would then go on asking five controllers.

## What each part gains

These are simulated, in `TestNoStandingNodeLapsesUnderTheFaultsAtPeak`. The site has 480 nodes, six allocators and five controllers, and each server can read about four datagrams a second for each node of an allocator. Each server stalls for 0.3 to 1 s once in 15 s. Within six seconds the leader and an allocator fall silent, the cap is cut to 80% and a seventh of the jobs end. The first three rows are of an earlier form of the test, with exact cards and a narrower corridor.

| version | seeds with a lapse | the most lapsed at once | recounts in a run |
|---|---|---|---|
| before | 9 of 9 | 159 | 90 |
| only the prolonged leave, and no late standby | 9 of 9 | 140 | 83 |
| those, and [no feeder starts to lend](bugs/a-cut-ended-standing-on-the-whole-site.md) | 9 of 9 | 41 | 80 |
| **all** | **0 of 18** | 0 | 78 |
| all but the prolonged leave | 18 of 18 | 120 | 82 |
| all but the repeats that fit the leave | 17 of 18 | 16 | 84 |
| all but passing over a late standby | 6 of 18 | 15 | 79 |
| all but a busy standby's serving those nodes | 0 of 18 | 0 | 81 |
| all but excusing a server's own pause | 0 of 18 | 0 | 83 |
| all but the standby's call at a failover | 0 of 18 | 0 | 79 |

The last three show elsewhere. Where allocators lose two fifths of their time, a cut took 81 recounts before the excuse and the quicker repeats, and 21 with them. Without the excuse, a cut just after a pause of 1.2 s gave a sound feeder a third of its allocations. With the call, a feeder's nodes have all come to their new primary in 0.2 s, and without it the recount closes after 0.7 s with some still away.

## The repeats

A node that nobody answers must not overload the servers, and a test holds it to two datagrams a second among heavy stalls. It sent 1.69 before.

| schedule after an unanswered heartbeat | datagrams a second among heavy stalls | seeds with a lapse |
|---|---|---|
| 200 to 400 ms and the server's pace, as before | 1.81 | 9 of 9 |
| every 300 ms, and every 600 ms once prolonged | 2.57 | 1 of 12 |
| A prolonged node waits a whole heartbeat, and is called by whoever resumes or takes over. | 2.36 | 0 of 12 |
| every 340 ms, with a controller in place of the standby at the end | 2.05 | 4 of 18 |
| two fifths of the leave that is left, with a controller in place of the primary at the end | 1.95 | 0 of 24 |
| **The same, and a node that its own server calls asks only that one.** | 1.87 | 0 of 18 |

A fixed gap left room for one controller, which was the dead leader one time in five.

## Live

These are of `tools/gigawatt -nodes 10368 -live -sealed`, on ten cores of one machine, with six allocators and simulated accelerators. One run of each was made, with different random stalls. Every server but the first controller and the first allocator was stopped by SIGSTOP for 0.3 to 1 s, about once in 15 s. The leader was stopped for 30 s and an allocator for 22 s, the cap was cut to 80%, and 1,451 jobs were cancelled.

| | before | after |
|---|---|---|
| the most lapsed at once | 1,728 | 0 |
| seconds with a lapse | 19 | 0 |
| nodes that stand at the end | 0 | all |
| goodput; slowest job; ballast, in 80 s of a rise | 0.40; 0.44; 12.5% | 0.39; 0.43; 9.9% |

A run with the same deaths and no stalls lapsed 78 nodes, while the machine itself stood still for 0.8 s.

**At full size the target is not met yet.** A run of 125,000 nodes, on hosts that took 12% of their machines' time, had no cliff and nearly clean losses of power. But up to 852 nodes, about one feeder, lapsed at a time beside allocators whose hosts took 55 to 65% for seconds. Three of the larger bouts were of feeders whose agents had just started, and those renew leases for their first 1.84 s. The others were not traced.

## Wrong guesses

- I expected the standby's answers to be the whole of it. Alone they mended the one test that asked for them, and none of the nine seeds.
- The simulator showed no node leaving for a lease in a cut, and the full site showed 29,000. A live build that logged each such node's reason found cards that read over the new allocation.
- A paced server that answered any standing node while it had no queue gained nothing, and took the heavy stalls to 1.96 datagrams.
