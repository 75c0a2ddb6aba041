# The full site on one machine, and stalls that were seen once

## The problem

[The one live run of 125,000 sealed nodes](a-gigawatt-site.md#the-full-site-live) lost 2.4 million leases, and had round trips of up to 28 s. No cluster could be had for another. Three smaller stalls had each been put down to a busy machine with no proof. A developer (a model) tried all four on seven cores. The processes were real, and the accelerators simulated.

## The stand-ins

| option | why, or why not |
|---|---|
| Light agents that hold leases | By calculation, they take 15 cores of servers even at the resting pace. |
| Ones that ask just often enough to count as alive | They take three cores, and would never have a lease. |
| **One process that tells the leader that they are alive and fit their slices** | It costs nearly nothing, and needs no hook in the daemons. |

`tools/fullsite` does the last. [The results](../docs/results/scale.md#the-full-sites-state-on-one-machine) have its figures, and what it cannot show. The sealed site lost no lease in either of two runs, so the mends since the large run leave no stall that this can find.

A second election, 3 s after the leader was killed, looked like such a stall. But the plain site and a small one have it too. The killed controller restarts then, and every start is in a later term.

A profile shows what still walks the whole site. A roll of the nodes holds a lease plane for about 2 ms, a few times a second. The leader's search for raises and its history take half of a core, away from all three loops. Neither was changed.

## The round trips

| starved | lapses | the longest round trip | the longest in a server | the plant stood still for | every lease was back within |
|---|---|---|---|---|---|
| all 13 servers of the full site, on one core for 35 s | 15,519 | 0.12 s | 5.2 s | 8 ms | 3 s |
| the processes of 864 agents, on one core beside four busy loops for 15 s | 4,819 | **6.8 s** | 13 ms | 10 ms | 1 s |
| the large run, for comparison | 2.4 million | 28 s | 0.2 s | 35 ms | |

The second row has every mark of the large run: a flat draw, a giant that does not start, quick servers, and a plant that never stands still. That last had been taken to clear the agents' machines. It does not, since the plant is another process. So the likeliest cause is that the processes into which the large run packed its agents were short of processor time. That is an inference, and the virtual network is not ruled out. A real node has one agent.

Two guesses were wrong. The lab's `Holding` cannot have blocked for long, since the plant empties its rings at every step. And an agent that took all its waiting replies before its next tick still had round trips of 5.1 s, so that was not kept.

The starved agents also showed [a bug in the recovery](bugs/evening-the-load-stalled-a-sealed-site.md).

## A follower out of touch for 13 s

Three controllers had a round trip of 200 ms through a TUN device, and took 20 entries of 60 kB a second. One was killed, and started again 3 s later. Each row is one run, with a look every 2 s.

| that one's link | current again after its start | the most that waited in the kernel for its stream |
|---|---|---|
| clean | 5 s | 3.4 MB |
| 20 ms of jitter | 5 s | 3.9 MB |
| 1% loss | 9 s, which is 12 s after the kill | 4.0 MB |

So it repeats, and the time is TCP's. The leader had handed the kernel all that it would take, and a new connection had to carry the missed log as well as the new. The follower refused reads or gave its age meanwhile, and the others went on committing. This machine has BBR, and CUBIC was not tried.

## Lapses with one server at fault, and a node over its grant

Sixteen nodes, each with its own processes, went through 18 faults in each run. `/proc/PID/task/*/schedstat` was read five times a second.

| faults | machine | the longest that a controller's thread waited to run between two readings | result |
|---|---|---|---|
| One controller is killed, paused, cut off or stalled. | two quiet cores | 32 ms | no lapse |
| the same | one core, with 30 busy loops | 306 ms | 17 lapses, in one bout |
| Eight nodes are cut off. | two quiet cores | 50 ms | down within 465 ms, in 87 trials |
| the same | one core, with 30 busy loops | 233 ms | down within 458 ms, in 79 trials |

The lapses come only when the kernel keeps the other controllers waiting too, which is a second fault.

The node over its grant did not repeat. When it was seen, the harness's own timer was 40 ms late, and the promise assumes that the guard runs within 25 ms. No evidence of a fault in splay was found, which is not a proof that there is none.
