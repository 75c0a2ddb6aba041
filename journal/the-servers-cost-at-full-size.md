# What the servers cost at 125,000 nodes

## The problem

All servers together are to take at most 12 cores at 125,000 standing nodes, and a core of an allocator is to carry 40,000 nodes. A live run on many machines, with simulated accelerators, took 9.0 cores for 16 allocators (14,000 nodes a core) and 3.4 for five controllers. A datagram spent 2.5 ms in its server at the median, and 113 ms at the 99th percentile. A read of the API took 530 ms at the 99th percentile.

These are the shares in its CPU profiles. The allocators' are of two processes over 90 s, and the leader's of 90 s.

| process | work | share |
|---|---|---|
| allocator | system calls, nearly all of them sends | 21% |
| | tending the corridors, of which the searches were half | 16% |
| | answering the nodes | 17% |
| | opening and decoding datagrams | 11% |
| | calling the nodes over, half of it for a new version of the lease table | 8% |
| | the roll for the leader | 1.4% |
| leader | the site's status, for a client and for a scrape | 12% |
| | the racks' history | 13% |
| | the garbage collector | 11% |
| | taking telemetry | 9% |
| | the nodes' needs | 7% |
| | the room for a lost node, on the state's loop | 2% |
| | the list of possible witnesses, on the state's loop | 1.4%, and 3% once a giant ran |

A scan of the nodes is mostly cache misses. It touches several lines of each record, and the tasks lie elsewhere.

## What each change gains by itself

Each row is a Go benchmark, run before and after the one change. The two cores were shared with other busy work, so the table gives the range of the runs, and a gain of under a third is within their noise. None is a figure from a live site.

| change | benchmark | before | after |
|---|---|---|---|
| The state sums the free accelerators. | `api`: `TheLargestSitesStatus/free` | 14.5 to 14.9 ms | under 1 µs |
| Only the feeders that miss a node are summed for silent nodes. | `…/silent`, with one feeder in ten | 35 to 36 ms | 5.8 to 6.1 ms |
| The state counts the nodes with an imposed limit. | `…/imposed` | 1.2 to 1.3 ms | under 1 µs |
| The needs become a map only if they are uneven. | `controller`: `TheLeadersSums/needs` | 44 to 100 ms, 4.7 MB | 35 to 51 ms, no garbage |
| The state counts the nodes by floor and range. | `…/lost_node` | 9.4 to 10.2 ms | 0.3 µs |
| The table of nodes marks the possible witnesses. | `…/witnesses` | 19 to 20 ms | 0.7 to 1.1 ms |
| A heard node is passed over before any lookup. | `…/silent` | 0.9 to 1.6 ms | 0.23 to 0.35 ms |
| A search leaves out the groups that no level moves. | `corridor`: `Spend` | 1.0 to 2.1 ms | 0.4 to 1.4 ms |
| A standing feeder is called over once in a round, unless its page changes. | `allocator`: `AStandingHost/another_feeder's_change` | 0.8 to 1.9 ms | 2 to 4 µs |
| Standing feeders are surveyed in turn. | `…/rounds`, the longest of the four | 3.8 to 5.3 ms | 2.3 to 2.6 ms |
| A roll reads only the feeders that have lately asked. | `…/roll` | 1.9 to 5.5 ms | 0.08 to 0.18 ms |
| A node keeps the count of its used accelerators. | `…/roll_call` | 0.51 to 1.06 ms | 0.38 to 1.82 ms |

The last row shows no gain above the noise. It stays because the live profile had 3% of an allocator in that one loop, where the cache is colder. `BenchmarkTend`, whose groups are all alike, did not move either. The nodes of `AStandingHost` send no report of a corridor, so its surveys are cheaper than live ones.

## What stays the same

Two changes move a standing site's timing. A feeder's load reaches the other servers up to 75 ms after its survey, and a change to another feeder's page reaches a resting feeder's sums up to 25 ms later. The loads still leave together, since a message in each round would add 600 datagrams a second to each allocator.

All 1,585 digests were the same after the first nine changes, which are all but the witnesses, the heard nodes and the used accelerators. For those three, the 637 digests of the fault searches and of two scenarios were compared, and were the same. The shorter search is exact only if no group's part of a sum falls as the level rises. A build that ran both searches, and stopped at any difference, passed the corridor's tests and the standing tests of the simulator and of the fault search.

## Wrong guesses

- The one submission took 617 ms, and its scans were suspected. It had 60 ms of CPU time. It probably waited for the rest, but no trace shows behind what.
- The tick was suspected of the 113 ms. But a round of surveys averaged 11 ms in the profile, so the turns can remove only a part of that. A CPU profile does not show the rest.

## What is left

By the profile these changes save about an eighth of an allocator, so 40,000 nodes a core are out of their reach. At that rate an allocator has 0.2 cores for its 7,800 nodes, and its system calls and its datagrams' decoding alone took 0.18. These were not tried:

| option | the most that it could save | why not yet |
|---|---|---|
| Tend a moving standing corridor five times a second, and not ten. | 9% of an allocator | Starts and ramps would be slower, and every published scenario would have to be measured. |
| Ping less often, or run fewer allocators. | about 0.1 cores of each controller, and a tenth of each allocator | The leases' term rests on the pings. |
| Copy each report into its keeper's entry, to spare a cache miss. | 3% of an allocator | The gain is small. |
| Keep the silent nodes' sums by feeder. | 9% of the leader, when nearly every feeder misses a node | Each node's part depends on its feeder's page as well as on its record. |
| Record the racks' history from changes alone. | 13% of the leader | It is off the state's loop, and delays no request. |
