# What the lab lacked for the full site

## The problem

The full site's live run has 125,000 packed agents, and its giant loses a node for good. The lab could not run that. Each fault below was found by a rehearsal on four cores, with a network namespace for each of eight machines, or by reading for one.

| fault | options | mend |
|---|---|---|
| A `lose_node` gave every agent its own process, since the node is not known in advance. | Picking the node in advance would need the placement. Cutting only its network would leave its guard running. | One agent of a process can end and start again. |
| The lab let a site rise unsealed for 20 s, in which 125,000 nodes would ask 1.6 million times a second. | Loose limits at first would seal it too, but the ledgers would then hold the rise against the real limits for a minute. | `tools/gigawatt -sealed` seals it at once, and waits for the ramp. |
| Every agent started in one instant. | | `--start-over` starts them a feeder at a time. |
| The allocators' listing had no date, so the controllers began as after a long outage, and gave out no watts until most nodes had called. | | It is dated. |
| A crowd of agents that fell behind sent all their requests before it read an answer. Every answer was then too old, so they asked more often. | | It reads after every 32 turns. |

The last mend decided whether 8,640 nodes came up at all on the four cores. Without it, about 5,500 were heard after 65 s, and the agents sent 64,000 datagrams a second. With it, all were heard within 12 s of the last start, and they sent 10,000.

## The rehearsals

Each is one live run with simulated accelerators, three controllers and two allocators. In each, the leader and then an allocator are killed for 15 s.

| nodes | the giant starts in; restarts in | goodput; slowest job; ballast; swing of the budget | lapses |
|---|---|---|---|
| 864, which do not stand | 41 s, in the first ramp; it had not begun when its node was to be lost | 0.54; 0.58; 5.6%; 0.82 | none |
| 4,320 | 8.6 s; **25.6 s** | 0.74; 0.49; 13%; 0.58 | **858 nodes for 4 s**, at the restart, while the host took 19% of the cores |
| 8,640 | 7.1 s; **not within 75 s** | 0.60; 0.15; 17%; 0.66 | **3,472 nodes for 22 s** |

Of the 25.6 s, the leader took 8.9 to give the node up, its task 6.5 to time itself out, and the corridor 10 to rise again. Packed agents are no witnesses, so the restart went by the job's term alone. The giant had 1,132 nodes. **No live gang of 4,096 has been restarted**, and the target of 15 s is missed even at this size.

A standing packed agent cost 290 µs a second, its part of the plant 40, and its part of all the servers 85. So 8,640 kept the four cores 90% busy. When the giant was stopped, its quarter of the nodes took leases, and the cores ran out. Late answers had every feeder recounted, which called the rest of the nodes too.

## The wrong guess

I took that collapse for the rehearsal's own shortage of cores, and sized the large run by the steady cost with a margin of two. But a node that does not stand costs its server ten times as much, and a slow server makes nodes stop standing. No such margin covers that. The large run collapsed in the same way as it started. A rehearsal should starve the servers on purpose, and count a collapse there as the product's.
