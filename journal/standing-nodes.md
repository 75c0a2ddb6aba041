# Standing nodes

A steady sealed node asked its server ten times a second or more, to change nothing. On a sealed site of 4,000 nodes or more it now gives up its lease, asks once a second, and is called when something waits for it. The first two sections are from a study of release 8071972e. [What a sealed feeder no longer does](a-sealed-feeder-does-less.md) cleared the way. Figures are simulated unless they say live, and are of one run each.

## The roofline

A node above its allocation, on cards that take 230 ms, must renew every 220 ms. A node within its allocation needs no message for the cap, and the corridor's ledger takes no reading. Liveness needs about one message a second. So 125,000 sealed nodes need about one core of allocators, and took 64.

Transport cannot close that gap. A bare encrypted echo cost 7.5 to 8.3 µs, 4.9 to 5.4 with no cipher, and 3.2 with 18 nodes in one datagram. That is a factor of two or three, where sending less offers thirteen.

## The trial

Every sealed feeder rested, and a node asked once a second, or after 340 ms if it had an order. Nobody could call a node.

| live, in µs for each node and second | asks a second | allocator | packed agent |
|---|---|---|---|
| release 8071972e, 1,728 nodes | 16 | 510 | 2,440 |
| standing, with no relay | 1.4 | 227 | 1,410 |
| also no leveller, one loop, and fewer readings, scans and plans | 1.2 | 107 | 304 |
| the same, 17,280 nodes on 7 cores | 1.2 | 76 | 236 |

| simulated, 864 nodes | that release | no relay | resting too | standing |
|---|---|---|---|---|
| goodput, steady, two seeds | 0.865, 0.870 | 0.875, 0.873 | 0.866 | 0.867, 0.865 |
| goodput, four faults in the first ramp | 0.772 | | 0.756 | **0.712** |
| a cut by a fifth comes into force | 0.9 s | | | **2.1 s** |

Three asks a second while orders flowed brought 0.712 to 0.744. At one ask in 3 s the cut took 4.1 s, and broke its promise. So standing is not safe to ship without a call from the server, and costs goodput without better allocations.

## What was built

**A standing node holds no more than its allocation, and takes an order only in the answer to its own ask.** So the cap's proof and the corridor's stay as they are, and all that standing can cost is time. A second invariant bounds that: **a standing node that its server awaits anything from is among that server's calls.**

| part | as built |
|---|---|
| who stands | The leader says in the contract that the site stands. Its feeders then rest, and any node whose pledge has ended has leave for 1 s. An agent of 0.5.0 never says that it can stand, and goes on renewing. |
| the call | An empty sealed datagram with the stamp of the node's last request, repeated every 50 ms. One function says who is awaited. The keeper adds the nodes whose setting its plan would move by 1% of the peak. |
| silence | Every wait for a node counts from the end of its leave, and a call ends the leave at once. |
| telemetry | A heartbeat has the last ten draws. Each feeder keeps a running tally of their changes, and tells the sum of 1.1 s ago. |
| the records | `standing_nodes` in `power.csv`. |
| the scans | A calm standing feeder is summed up once a second, where it was 40 times for the loans and 10 for the corridor. A new epoch, a cut, a fault or a node's return stirs it. |

`TestStandingSearch` runs the mixed trials with standing forced on, and `test/model/standing.pml` has the call.

## What it gains

These are live runs of `tools/gigawatt` with one allocator, on four cores of a busy machine. Each figure is of 5 s with the giant running.

| nodes | asks a second, each | allocator, µs for each node and second | so nodes to a core | packed agent, µs |
|---|---|---|---|---|
| 1,728, renewing | 10.0 | 292 | 3,400 | 796 |
| 1,728, standing | 1.1 | 70 | 14,000 | 410 |
| 3,456, standing (the first version) | 1.1 | 47 | 21,000 | 455 |
| 5,184, standing | 1.1 | 35 | 29,000 | 350 |

About 0.09 of a core is fixed, and each further node costs about 17 µs. That puts 40,000 nodes within one core, but **the most that was measured is 29,000 to a core**, since the agents filled the machine. The largest run lost leases for 3.9 s as it started, before it was sealed, and none once its nodes stood. At 1,728 nodes goodput fell from 0.723 to 0.714, with the slowest job at 0.82 and ballast at 12% in both.

| simulated, 16 nodes | with renewals | with calls |
|---|---|---|
| a cut comes into force | 860 ms | 810 ms |
| a linearizable read of eight nodes | 105 ms | 30 ms |
| a cancelled job has ended | 210 ms | 160 ms |

## What it costs, and why small sites do not stand

| published scenario | goodput, renewing; standing | slowest job | swing, kW | ballast |
|---|---|---|---|---|
| one giant | 0.9466; 0.9465 | 0.931; 0.931 | 913; 909 | 12.5%; 12.5% |
| two giants, rough cards | 0.9351; 0.9351 | 0.910; 0.910 | 138; 138 | 8.5%; 8.5% |
| a giant's life | 0.7867; 0.7848 | 0.919; 0.914 | 968; 968 | 25.6%; 25.4% |
| a giant starts | 0.7658; 0.7617 | 0.863; 0.859 | 30; 30 | 5.7%; 5.6% |
| a giant fails in a storm (both break the grid's limit) | 0.7952; 0.7889 | 0.239; 0.236 | 74; 76 | 13.1%; 13.3% |
| one of two giants ends | 0.6332; **0.6177** | 0.923; 0.923 | 959; 959 | 17.6%; 19.6% |
| `tools/gigawatt`, 864 nodes, no fault | 0.7948; 0.7890 | 0.643; 0.673 | 782; 762 | 11.0%; 10.8% |
| the same, four faults | 0.7694; 0.7635 | 0.546; 0.569 | 768; 759 | 12.4%; 11.5% |

Of 17 published scenarios, 11 lost at most 0.0002. The rest have idle nodes or a changing cap, and lost 0.002 to 0.016, since a resting feeder lends nothing. With a quarter of its nodes idle, the gigawatt site's level was 0.666 where loans gave 0.734. Its giant ran 6.6 s after its submission where it had taken 3.7, and 20.3 s after a node's death where it had taken 18.7. These are of the first version.

Under 4,000 nodes one core renews every lease, so standing would buy nothing for that price. Those sites go on lending, and `stand_from_nodes` moves the line. The price of the line is a path that small sites never take, so the searches force it on.

## Overload: the first version failed

At first a node that was awaited got no leave, and renewed by itself until it was not. That passed every search, whose servers take no time. These runs of 864 nodes on nine servers give each request 1.7 ms. For a server with three feeders of 72 nodes, that is as 10,500 nodes on one core.

| version | nodes that stand, 40 s after the seal | a cut by a fifth is in force |
|---|---|---|
| An awaited node renews by itself. | 432 | 6.1 s |
| Every node that can has leave, and an awaited one is called again. A server makes fewer calls while its queue is long. | 864 | 1.9 s |

Late answers had sent the nodes to the standby and back, at three asks a move, and the leader moved their feeders too. A pace cannot stop that, since it reaches only the nodes that are answered. **The calls are now the flow control.** Three more changes came from overload.

- **A standing node waits 200 to 400 ms before it asks again**, and disregards a standby that finds nothing wrong with its primary. With the usual 50 to 100 ms it repeated its ask while the first was still in the queue. On 400 nodes, with each server at three asks a node and second, a cut was not in force after 6 s. It now takes under 2 s.
- **A standing feeder is not recounted for a late node's watts.** On 8,640 live nodes such recounts called every node, which made more of them late, for 20 s.
- **An answer with leave lets a job start**, as a lease does. A giant's start or end had put a quarter of the site on leases.

A site that is not sealed yet still renews. At 10,500 nodes to a core the lab's lift therefore failed, and the site was sealed near its floors: goodput was 0.48, where 3,700 nodes to a core gave 0.75.

## The cold start

The first live run of 125,000 nodes collapsed in its start, although it was sealed from the first. An independent tester (a model) counted in simulation why each ask got no leave. The first guesses were an unopened ledger, a recount and lost telemetry. None of those held the nodes up, and there were two other causes.

**The lab founded the site as if its nodes had run before it had a wiring.** Each node that had yet to start was then a holdout at its peak. That left its neighbours ceilings of 0, and a node with no allocation does not stand. Each feeder's arrival also changed the slices, which every node of the site must then confirm. A real site that is founded with its wiring has it before its nodes enrol, and `--start-over` now founds one with its wiring in force. On 1,728 nodes that started over 60 s, the slices had changed until after the last start, and now do not change at all.

**A node that strayed from an overloaded primary got a lease elsewhere, and no leave.** It then asked that server, its primary and one more at every renewal, so the primary never recovered. Now every server gives leave to the nodes of a feeder that rests. The primary counts such a node as silent until it has come back, as it did before. These runs are of 864 nodes and five allocators, of which each can answer its nodes 2.2 times a second.

| trigger | before | after |
|---|---|---|
| All nodes start within a second. | After 39 s, 349 stand, and a node asks 18 times a second. | All stand after 9 s, and ask 1.2 times a second after 12 s. |
| The same, with controllers that are as slow. | not run | All stand after 12 s. |
| Three of five controllers are dead for 10 s. | not run | A node asks 2.7 times a second, and all stand within 2 s of their return. |
| All the allocators are paused for 4 s. | not run | A node asks up to 6.1 times a second. All stand again after 30 s and 58 recounts. |

| phase | requests from a node in a second |
|---|---|
| the first 1.84 s of a new agent, in which it keeps any pledge of the last one's | about 12 |
| with a ceiling of 0 | about 10 |
| standing, while the corridor rises; once it is calm | 1.3 to 1.7; 1.1 |
| astray from an overloaded primary, before the change | 28 |
| answered by no majority | 2.7 |

Live, 5,184 nodes started over 20 s on six crowded cores. Each feeder stood within 4 s of its start, no lease lapsed and no feeder was recounted. The nodes then got 1.14 answers a second. The overload has been shown only in simulation.

Four things are left. **A node does not yet cost one ask a second from its first**, since its first two seconds take about 25. A node whose ceiling is 0 still renews, as when a wiring is first set while most of a hall is down. A node that nobody answers also hails every controller once a second, which a restore depends on. And a site that is not sealed renews, so it must be sealed before its nodes start.

## Where the design was wrong, or was left

- **Allocations by jobs are not built.** A protected job's allocation moves by a recount, and a recount calls the whole feeder. To do that at every job's start and end would cost more asks than standing saves. That is reasoning, and no trial. So a large site with many idle nodes loses what their loans gave.
- **A feeder stands as a whole.** A cover keeps all the allocation of a node that has not pledged, so a borrower needs its idle neighbours renewing too. And the planner gives every job one level, so nearly all the busy nodes would borrow a little.
- **No heartbeat goes to the standby.** That would double the steady load, and the standby is not always the next primary. A new primary waits one heartbeat longer before it takes a node for silent.
- **A standing node declines the lease** that comes with each answer. It would otherwise have one for half of every second, and the records would flicker.
- **The loans' sums are no running tallies.** They have some twenty terms, of which several change with the time alone. One look a second left all the scans at 6% of an allocator, so only the draw has a tally.
- A site with a store, and a feeder beneath a meter, do not stand.

## What the search found

Two faults were older than standing, which only makes a sealed node live on its allocation more often.

- A new agent on an idle node burnt ballast while it was not yet sure of its floor.
- An order told the guard of an allocation that had just been eased down, while its limits still needed the higher one. They were up to 100 ms late.

A third came when sealed sites began to use the surge rating. A node gave up its lease, and so the rating, while its limits still rested on that. They were over its allocation until they had fallen, by 28 and 108 W on two seeds of 84. A feeder that rests now offers no rating, and a node asks to stand only once it has heard so.

## What is left

A heartbeat is still a whole request. Of an allocator's time, the kernel has 22%, the codec 17%, the leveller's record of the node 10%, Go's scheduler 10% and the keeper 5%. A short heartbeat with no claims would save most of the second and third. A site of 125,000 silent nodes also spent half of a server's time on their shortages, which are now judged once a second. That gain was not measured.
