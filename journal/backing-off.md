# Backing off on a standing site

## The problem

[Live runs of 125,000 standing nodes](the-full-site-live.md) collapsed. Once the servers lagged, the site sent four times its calm load and never recovered. The simulator had not shown it, since its servers never stood still, their sockets were endless at a small size, and shedding a request was nearly free.

`World.NarrowSocket` adds the last two, and a test pauses the servers at random. Unless marked live, the figures are simulated and of one seed. The site has 864 nodes, six allocators and five controllers. A server reads 3.3 datagrams a second for each of an allocator's nodes, a shed one costs 64% of an answer, and the socket holds 0.6 for each node. The allocators stall for 30 s, and the controllers lose 5% of their time. A calm node sends 1.05 datagrams a second. Hails are not simulated.

| the allocators lose | datagrams a node and second, before; after | recounts, before; after | nodes that stand, before; after |
|---|---|---|---|
| nothing, and a giant starts | 7.6; 1.2 | 4; 1 | 92%; 100% |
| 30%, in pauses of 50 ms | 8.3; 1.1 | 59; 1 | 46%; 100% |
| 30%, in pauses of 200 ms | 6.7; 1.6 | 417; 24 | 69%; 96% |
| the same from the start, as all nodes start together | 9.0; 1.8 | 983; 12 | 18%; 92% |
| 50%, in pauses of 500 ms | 4.8; 1.9 | 232; 26 | 62%; 62% |
| 50%, in pauses of 2 s | 4.2; 1.8 | 192; 56 | 68%; 68% |

The first row shows that no stall was needed: the start alone left the site overloaded for good.

## The loops, and what ends each

All of this applies only where the site stands. None of it touches who may hold which watts.

| loop | mend |
|---|---|
| A pause of 250 ms moved a server's feeders, in the end to the controllers. | **Patience with servers.** After three stalls in a minute, a silent server has eight times the longest of them, up to 3 s. If half of the allocators are silent together, they have 10 s. While a cut waits, they have 1 s. |
| A late node took a lease from the standby or a controller, chased it at three servers, and went back. | **No straying.** The route says how strained the primary is, and a node with nothing to lose disregards the others while it is slow. |
| A node that nobody answered sent 2.7 datagrams a second. | **Back-off.** Once its leave has ended it doubles its wait to 1.9 s, and adds one other server to every second ask. That is 0.85 a second. |
| A request was dropped after 120 ms in the queue, when most of its cost had been paid. | **Late answers.** A standing node's is answered for 350 ms. |
| Calls go as fast as a server answers, so each burst made it strained, and the leader moved its feeders. | **No moves** while most servers are slow, or while a slow one hears three quarters of the feeder. A stuck recount is not begun again while most are slow. |
| An unserved node hailed five controllers a second. | It hails one. `nodes remove` and a restore listen for 6 s in place of 2.5 on a site of at least a quarter of the standing size. |

This is what each gains, in the third row's trial, on a version from before the cut's mends.

| change | by itself: datagrams; recounts | all but it: datagrams; recounts |
|---|---|---|
| none; all | 6.7; 406 | 1.4; 6 |
| patience with servers | 5.0; 7 | 2.9; 416 |
| back-off | 4.0; 431 | 1.6; 6 |
| no straying | not run alone; 2.9 and 486 with back-off | 2.3; 6 |
| late answers | 5.6; 406 | 1.6; 6 |
| no moves | 6.9; 410 | 1.4; 8 |

No one change is enough. The last does nothing here, and shows in the ramp that follows, where it took 8 recounts to 1. A controller with a pace also lets in a node that it has not answered for 4 s. Without that, new nodes waited 12 s for a route.

## A cut among stalls was a second collapse

A cut calls every node. Those that were late counted as silent, so the others' allocations were lowered for them, often to nothing. A feeder with such allocations ceased to rest, all its nodes renewed, and more were late. These runs cut the cap by a tenth, with servers that read 2.5 datagrams a node and lose 30% of their time. The agents' machines lose 15%.

| version | nodes that stand 20 s after the stalls | recounts |
|---|---|---|
| the mends above | 22% | 221 |
| A slow primary waits up to 5 s for the nodes that still ask, and a node's news is repeated ever more slowly. | 55% | 162 |
| Its feeder also goes on resting. **This is kept.** | 100% | 146 |
| Late nodes are also excused for the cut's first 15 s. | 100% | 35 |

These are from before the wait was limited to nodes that had asked within 2.5 s. The last was not kept. Any large cut strains the servers, so it would have held every such cut up for nodes that really are cut off. The cut took 10 to 15 s in the last three rows, and 15 to 20 s in the first. **So a cut among such stalls still breaks its promise of time.**

## Live

These are runs of `tools/gigawatt -nodes 4320 -feeders 16 -live -sealed` with five allocators, on six cores, one run each. Each allocator was stopped for half of 25 s, in pauses of 300 ms on average. The datagrams include the servers' pings and the witnesses', and were about 30,000 a second before the pauses.

| | 5d95604c | with the mends |
|---|---|---|
| datagrams a second in the pauses | 31,000 to 48,000 | 20,000 to 27,000 |
| recounts | 156 | 8 |
| nodes unanswered for 2 s, as the mean of the worst 5 s | 2 | **529** |
| goodput; slowest job; ballast; swing | 0.43; 0.44; 10.3%; 2.6 MW | 0.46; 0.43; 8.1%; 2.7 MW |

**That is the price.** Servers with room to spare carried the old storm, and so kept nearly every node heard. A node now waits for a stalled server, on its allocation, and counts as lapsed. A server that dies among stalls is replaced after 3 s and not 250 ms. All the nodes stood again within 5 s of the last pause. This size cannot show the collapse itself.

## Wrong turns

- Backing off at the second repeat would have let two lost packets end a node's leave. It keeps the quick repeats until the leave ends.
- Answering late let a recount overtake an ask. The stale answer gave a standing node a short lease, and four nodes of 400 lapsed. It now does without such a lease.
- A node with a lease at first waited for any server that had stalled. The search found two seeds of 250 in which the next fault then cost it that lease. It waits only for one that is overloaded.
- Judging that by the pace alone brought the cold start's collapse back, since a node forgets the pace as it strays.
- A time limit on not straying sent the nodes of paused servers back and forth, at 3.6 datagrams a second. The limit of 6 s now applies only if the primary itself seems sound.
- A leased node that ceased to wait kept its old timer, and asked at every step. I took the bursts for a giant's start, until a trace showed them.
- With slow servers everywhere no silence counted, and a dead node's giant never stopped. Silence now counts on a feeder whose primary hears nineteen nodes in twenty.
- At the full size, a moved feeder's nodes still counted as strays at its last primary, so it moved up to five times in 2 s. It now stays for 5 s, in which no node's silence counts. That gain was not measured.

## What is left

A new agent still renews for its first 1.84 s, and may lapse then if its server is overloaded. A node whose allocation is 0 renews too. Feeders stay unevenly spread for as long as most servers stall.
