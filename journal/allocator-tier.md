# Fewer messages, or a tier of allocators

## The problem

Every node asked a Raft member 13 times a second, so seven processes bounded the site, and 50,000 nodes ran only with datagrams bundled for the benchmark. Both ways out were built. The current figures are in
[docs/results/scale.md](../docs/results/scale.md).

## Fewer messages

A simulated site of 800 nodes, with the agent as it was at c3b246e. Each row is one changed line of `Holder.Next`.

| a node asks | requests a second | goodput | swing, kW |
|---|---|---|---|
| at its edges, and every 100 ms | 12.9 | 0.9666 | 254 |
| at its edges, and after 100 ms with no ask | 11.8 | 0.9667 | 237 |
| the same, 150 ms | 8.6 | 0.9666 | 296 |
| the same, 200 ms | 6.9 | 0.9663 | 312 |
| every 100 ms, and not at its edges | 10.0 | 0.9568 | 359 |
| every 150 ms, and not at its edges | 6.6 | 0.9505 | 457 |

The guess was that the asks at edges were the waste. They are what buys the goodput, and the renewals between them buy almost none. But a longer gap is not free: a confirmed read of grants waits for it, a failover has less
time, and the allocator's picture is older. So 150 ms is used, and only by a server with 1,000 nodes or more, under no rating, and where the cards leave time. With the later agent, on 1,200 nodes through a leader's loss,
that cost 0.0001 of goodput and took the swing from 0.48 to 0.67 MW. Live at 50,000 nodes, a page of grants went from a p99 of 182 ms to about 280 ms, which misses its target of 200.

At 50,000 nodes that leaves 65,000 requests a second for each of seven controllers, or 130,000 packets, where the benchmark's tunnels fill at about 120,000. That is arithmetic: the one live attempt
(`splay bench` with no `--allocators`) failed at its start on a port that the run before it still held.

## A tier

| where an allocator gets its nodes | |
|---|---|
| as a Raft learner | The least code. But each would store and apply the whole log, jobs' secrets included, and the leader would send every entry to all of them. Not built. |
| a stream from one controller | A change of controller means the whole copy again, and the simulator would need a second transport. Not built. |
| pages by Raft index, in the pings' datagrams | Any controller can answer any page, and the fault search covers it with no new driver. The catch is a node that was enrolled and removed inside a snapshot, so ids that were passed over count as changed. **Kept.** |

Both are in the product, since they do not compete: the gap takes a third off, and only the tier removes the bound.

## What 50,000 nodes showed

**16 allocators on 4 cores each lapsed up to 33,000 nodes at the start, and thousands for 50 s.** Nodes that ran low asked every controller. That filled the controllers' tunnels, where the gate cannot see a queue,
and every lease rests on pings through those. A node whose standby is an allocator now asks one controller, and paces itself when its round trip swells. The next run had those changes and 32 allocators, and no lapse;
the two were not measured apart.

**The first two long runs lapsed nothing and broke the swing**, by 16.6 and 21.4 MW. They scored 0.9653 and 0.9629, with a round trip of 17 and 16 ms at p99.9. A third run was stopped part way, to take the mending. Neither cause was in the leases. The leader widens each feeder's band by what it has seen of the whole site's last minute, and with
64 feeders that is some 14 MW.

- While a feeder changed allocators, both reported its highest draw. The sum widened every band, and ballast fell across the site. It now counts once.
- A new leader had seen nothing, so the widening fell to zero at once. Each Host now lets the last leader's fade over a minute.

Both then showed in the simulator, with 16 and 24 feeders: dips of 1.4 and 0.3 MW, and none after the change.

Two runs after that held every promise. Their round trips were 31 and 43 ms at p99.9, and why they were worse was not found; 67 machines were being joined to the network during the second.

At 125,000 nodes the meter, one goroutine for the whole site, ran at under half of real time, and its backlog filled 32 GB. Summing grants on each machine in short, aligned slices is the next thing to try.

An allocator costs nearly the same at 15,000 requests a second as at 27,000 (0.85 and 0.99 of a core), so most of that is waking up. Sleeping briefly between batches should cut it, but Go's poller wakes for every packet
of a socket that it knows, so the socket would have to be kept from it. That was built [later](lease-beat.md).

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- Add allocators when there are more than about 1,500 nodes to a controller. Plan one machine of 6 cores for every 3,000 nodes, as in the largest runs, with at least as many allocators as controllers, and at most 64. Plan one for every 2,000 nodes if their accelerators take over 200 ms to obey, since those ask more often. A sealed site whose nodes stand needs far less while nothing changes, but keep one core for every 4,000 nodes so that a cut is in force in about a second. One process serves a whole feeder, so aim for 250 to 1,000 nodes to a feeder, and two or more feeders to an allocator. An allocator runs in real time while it uses under half of a processor, and otherwise at a niceness of -10.

## The rules in detail, as of 0.6.0

When a node cannot reach its feeder's server, the feeder moves to a server that works for all of its nodes. If no allocator does, a controller serves it, though on a site of over 2,000 nodes only if no node reaches the allocator.
