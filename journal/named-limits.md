# Named limits

A site could state only its cap and one cap for each feeder. To make every rack a feeder loses the pooling: goodput fell from 0.978 to 0.955. Commit a07b908 had a tree of limits, but a node in it could have only one cord, and it came before floor allocations. A node now keeps watts through an outage, so it must keep its rack's limit by itself.

Every figure is simulated, on one seed, unless it says otherwise. The site is that of `scenarios/racks.json`, whose leader is killed once. With no racks it scores 0.9779, with a slowest job of 0.939 and a swing of 0.47 U.

## The model

A rack or a limit names what supplies it: `from` one limit, or `cords` to several. A node's weight on each limit follows from that, with all sound and after each loss. Each limit has one Part, and a node's slice of it is that Part of its rack's `node_peak`.

| a slice could go by | why not, or why |
|---|---|
| The enrolled nodes' ranges, as allocations do | Each enrolment would change the top limit's Part, and so every node's record. That is nodes² while a site enrols, and a new node's floor would wait for all the others. |
| The peaks that the file lists | No enrolment moves a slice. A listed node that has not come wastes its slice. **Kept.** |

Nodes of one feeder that weigh the same on a limit in every case are a pool, so the lease plane needs no weights and no cases. The Book has four numbers, and each node's record has at most 33 slices. With 125,004 nodes under 12,038 limits on five levels, on a busy machine, the applier took 0.51 s for the file, 0.25 s for a loss and 47 ms to lower a limit (`BenchmarkTheLargestWiredSite`).

Ceilings could not ride on the recounts. A recount knows only the weight that missed it, and a rack must know which nodes did. To lower the whole feeder's Part would let one tight rack take every other's allocation.

## Ceilings or pooling

a07b908 let only the primary raise a node, after a majority had answered. That does not cover allocations, nor a limit over two feeders. Here a node promises its slices to one server, which needs no majority. The leveller within the pools is a07b908's.

| design | goodput | slowest job | swing | ballast |
|---|---|---|---|---|
| A ceiling on each node and nothing else (897fece9) | 0.9635 | 0.921 | 1.13 U | 0 |
| Pooling; a node keeps 70% of its slice, and the next server waits for its promise to end | 0.9731 | 0.918 | 2.81 U | 0.03% |
| The same, with the leveller told of what is kept | 0.9697 | 0.906 | 2.11 U | 0.02% |
| It keeps 50% | 0.9730 | 0.907 | 2.41 U | 0.03% |
| It keeps 85% | 0.9649 | 0.890 | 1.32 U | 0 |
| It keeps nothing, and the next server takes it as a guest at once | 0.9740 | 0.914 | 2.05 U | 0.08% |
| Neighbours make room 100 ms ahead and not 150, with half the margin | 0.9748 | 0.918 | 2.03 U | 0.04% |
| A node keeps whatever nobody is about to need. **Kept.** | 0.9751 | 0.917 | 1.49 U | 0 |

The first two rows are of 240 s, and the others of 160 s. a07b908 reported 0.9727 for ceilings and 0.9762 for pooling, with racks alone. Here the rows leave a node 32 kW where its rack leaves 33.75 kW, which a fixed ceiling cannot tell apart.

The failover was the hard part. I first guessed that a node could keep a fixed part of its slice for it. But what a node keeps is just what its neighbour cannot borrow, so that only trades goodput for swing. Guests alone did not help as hoped either, since the part of a rack that nobody was using stayed with the dead server. With both, what is not lent travels with the nodes.

a07b908 marked an offer under a lid by clearing its line. Once every node had a lid, a new server found no line to start from and floored its feeder: 6.1 U. It now starts from the highest level that any node brings.

| site | without racks | with |
|---|---|---|
| `halvard`, with the same rows and racks and a killed leader | 0.978 | 0.9751, slowest job 0.901, 1.08 U |
| `churn`, racks of four at 5% over an even share | 0.9731, 0.83 U | 0.9682, 1.32 U |
| 24 nodes at 1,200 W a card: as the site's cap, one limit, racks of four, one node each | 0.9148 | 0.9082, 0.8942, 0.8764 |

A sealed site does not pool, since its limits move only as the corridor orders. `two-giants` in racks at 85% of an even share kept its budget, at 0.895 with 12.5% of ballast.

## What the searches found

The search of the whole stack passed 1,000 seeds at the first try, and then missed five of the planted bugs. Its agents hand loans back in time, and its servers seldom disagree. So `lease/limit_test.go` has three servers with watts without end, any of which may claim to be the primary, and agents that hand back nothing. It found five holes in a proof that I had believed, each once in some thousands of seeds:

| hole | cure |
|---|---|
| A lender whose promise was ending was raised on other ending promises, which ended first. | Only lasting promises and its own count. That also removed a sum. |
| The pools were split and joined again while a borrower moved. | No credit for a while after any change of pools. |
| A guest had credit for a loan that had run out, for which its last server never had room. | It carries only a live loan. |
| A count that had risen with no room passed for a right to that much. | A pool that is over raises nobody, even within its count. |
| Two answers at one instant looked like one, so the second's keep went uncounted. | The node names the answer by its ask's number. |

After those, 48,000 seeds passed. Three rules have scripted tests, because no search met them: old records, a held-up report, and the wait for a holdout's neighbours. The model for spin does not have any of this.

## Left

- A limit over several feeders is divided among them by their peaks, and never follows their demand.
- Slurm's and Kueue's jobs are not admitted by the named limits, since their nodes are not known when watts are reserved.
- A change is known to be in force only after 1.7 s, of which 1 s lets a lagging allocator fetch its records with no loan ending.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- What a file loosens holds at once. Nodes follow what it tightens within a second, and the command returns once they have confirmed that, after about two seconds. A limit that has no room for the peaks of stalled jobs also waits until those compute again. If that takes over 6 s it exits with 3, and the order still stands. To move a node to another supply, apply the new file while the node is powered off.
- A silent node cannot confirm, so it counts at what it had, and its neighbours get less until it is heard or declared off with `splay nodes down`. Under a first wiring, that is its peak.
- A job from splay's queue starts only where every limit could power it at the least level, after any stated loss. Among places that fit alike, a gang takes the one whose limits have watts to spare.
- Beneath a named limit that binds, a protected job borrows its neighbours' slices. In an outage of the controllers its nodes have only their ceilings. A silent neighbour's peak comes before those loans too. On a sealed site their ceilings are raised instead.
- It can be applied once every controller has been upgraded to this release, and its limits come into force once every allocator has.

## The rules in detail, as of 0.6.0

If a node's floor and its bad accelerators come to more than its slice, its neighbours' slices shrink to make room.

On a sealed site, and on a resting feeder, neighbours lend each other no slices. Nor does a node that is off. There the leader raises the ceiling of a node whose jobs were admitted on more than its slice, and lowers its neighbours'. The raise takes effect about 3 s later, once they have confirmed, and lasts through an outage. A sealed site moves ceilings in steps of that length, so that no least draw falls with them, and a narrow corridor can need dozens. No ceiling can rise while a named limit follows a curtailment's ramp, so protected jobs keep the ceilings that they have. A ramp that begins at once takes its first step from them too.
