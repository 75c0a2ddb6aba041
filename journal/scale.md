# From 2,000 nodes to 50,000

The current figures are in [docs/results/scale.md](../docs/results/scale.md). This is how they came about, in the order in which the bottlenecks were met.

## What a renewal costs

The first profile, of 2,000 packed agents, put a controller at about 60 µs for each request. Most of that was waking threads, which gets cheaper as the load rises.
Nodes ask 13 to 16 times a second, not 10, because they also ask ahead of each edge. So the target is about 700,000 requests a second, 100,000 for each controller.

| encoding | bytes of a request with one job | encode and decode |
|---|---|---|
| CBOR by field name (`v0.1.0`) | 490 | 5.0 µs |
| by position, each struct after its length | 135 | 1.9 µs |

CBOR with numbered fields, and generated code, were not built: both need a tag on every field of five pure packages. CBOR's own positional mode refuses an array of another length, which
would end rolling upgrades. The price of our own is 180 lines, and that a moved field is misread silently, so a test pins the layout.

The next profile, at 50,000 requests a second on one controller, had 0.39 of a core inside `sendto`. Four goroutines were sending, but Go lets one at a time into a socket, so that would
have been a wall near 130,000, about what a survivor has to carry. They now bypass that lock. The one goroutine that owns the ledgers took 0.26 of a core at that rate, a third of it
planning levels, so the plan to shard it by feeder was dropped.

When the kernel was later seen dropping requests, the guess was that reads queue behind the same kind of lock. Reading 32 at a call (b8cb77b) cost 1.05 to 1.07 cores at 60,000 a second, against 1.03 to 1.14,
so it was taken out. It was not tried on the machines that dropped them.

## An overload that outlived its cause

Three controllers of 4,000 nodes were squeezed onto half a core for 9 s. Leases lapsed, as they must. But afterwards the median round trip stayed at 420 ms, with 128,000 replies a second in
place of 50,000, and hundreds of nodes went on lapsing to the end of the run, twice out of two. A node whose replies are late runs low on lease, and then asks every controller every
40 ms. That keeps the queues full, and the queues were sized for bursts, so they keep the replies late.

Now a request is dropped if it has waited 30 ms behind more than 512 others, and the benchmark's relay has small buffers too. The same squeeze then ended in no lapse within 1.5 s. The two
changes were not measured apart. Five controllers of 3,000 nodes, with no relay, recovered with or without them, so the trap needs a site near its machines' limit. The nodes' eagerness
is unchanged: it is what makes a failover cost no lease.

`v0.1.0` never leaves its floor with 10,000 agents on one machine. This is the likely cause, but it was not profiled.

## The network under the benchmark

The machines to hand were joined by tunnels in user space. A plain UDP echo to one machine held 80,000 packets a second with a p99 of 5 ms, and at 160,000 lost a quarter and took 48 ms.
That is under what one controller needs, and no real network card's limit. Teaching controllers to read bundles would have hidden their true cost for each datagram. So the agents' process
bundles, and a relay on the controller's machine unpacks onto loopback. The relay costs about a core there at 30,000 nodes.

At 50,000 that failed. Controller, relay and tunnel had each machine 85% busy, and one dropped 160,000 requests a second at its socket, before the rule above could see them. Nodes asked again, and it had not cleared
after 100 s, when the run was stopped. So shedding does not rescue a controller that is short of processor for good, and nodes that back off are the next thing to try. Controllers did learn to read bundles after all, in
benchmarks only, and then 50,000 ran with the machines a third to a half busy.

## The meter

Every grant and change of draw goes to one process, about a million a second at the target. It sorted all that it held at each report, under the lock that the machines' news needs. Now each
reading is sorted once, among those of its millisecond, on a goroutine of its own. Summing on each machine would be cheaper, but a sum of maxima overstates the highest sum, and grants
run within 0.05% of the cap.

Packed agents cost about half a core for each 1,000. Their profile is flat and mostly cache misses; one goroutine for many agents would have saved perhaps a quarter, and was not built.

## A storm of handshakes

The first try at 50,000 nodes, on 12 machines that were too few for it, never finished. Submissions came at 4,000 a second from one client, the controllers slowed, and Go's transport opened a connection for every call that found
the others busy. The benchmark's process passed 3 GB, and spent its time in TLS handshakes. A client now opens at most 32 connections to a controller. Then 40,000 submissions within one
second were all acknowledged within 1.9 s, with no lapse.

## One ledger or many

`feeders` sets the number of ledgers, so both designs are the same code. The guess was that one ledger would pool much better and cost more. It pools only a little better than eight,
and is the *cheapest* in all, because one busy process wakes less often than five. What rules it out is that a controller's loss moves every node at once, which showed as a dip of 1.5 to
3.1 MW, and that one goroutine would serve the whole site. Small pools are what costs goodput: about 250 nodes to a ledger is nearly as good as any more, and under 100 is not. One ledger for
each feeder stays, since a feeder's cap needs it anyway.

## The live runs up to c134496

`v0.1.0` is commit 16a11a6. The accelerators are simulated, and "the cluster" is AMD EPYC virtual machines of 8 cores, with a round trip of 2 ms.

### The mission's site

2,000 agents and 2,000 guards, each its own process, on 8 machines of the cluster, and 5 controllers on 4 more. Every datagram is its own packet. The leader's machine lost power, and its unsynced
writes, at 112 s, and came back 15 s later.

```sh
splay bench scenarios/halvard.json --out run --credentials keys --controller-machines $C --machines $A --reads
```

| | measured | target |
|---|---|---|
| promises broken; leases lapsed | none; none | none |
| goodput | 0.9777, and 0.9784 in `splay sim` at the same commit (4eb736b) | within 0.01 |
| swing | 0.93 MW. The leader's loss was a dip of 0.7 MW. | under 3.29 MW |
| lease round trip: p50, p99, p99.9 | 3.4, 6.9, 10.4 ms | p99.9 ≤ 20 ms |
| age of telemetry: p50, p99 | 200, 214 ms, of which the scenario imposes 100 | p99 ≤ 300 ms |
| an agent and its guard, with 20 accelerators | 1.1% of a core on average; at most 1.5% and 31 MB | 2%, 40 MB |
| error of the shared clock | at most 12 ms | |

A round trip is timed by the agent, for each reply that it gets. Telemetry's age is that of the oldest feeder's sums as a caller of the API receives them; a node's part in a sum is up to 100 ms older
still, beside its sensors' lag.

### What a request costs

Three allocators on one machine each serve 1,640 nodes, which ask 15,000 times a second. The two versions ran in turn, three times each.

```sh
go run ./tools/site -nodes 4920 -feeders 6 -controllers 3 -queued 0 -seconds 32 -settle 17 > site.json
splay bench site.json --out run --allocators 3 --agents-per-process 700
```

| | c5e4e74 | now | target |
|---|---|---|---|
| an allocator's processor time for a request, µs | 44.3 to 44.7 | **21.2 to 22.5** | 20 |
| round trip: p50; p99.9, ms | 0.7 to 1.6; 11 to 24 | 2.2 to 2.4; 7.2 to 9.1 | p99.9 ≤ 20 |
| on a site of 40 nodes: a controller's part of a core | 6.2% | 4.4 to 4.6% | no more |
| the same site's round trip: p50; p99.9, ms | 0.22; 0.6 to 0.9 | 0.19; 0.6 to 0.7 | no more |

A server that only echoes, with the same sockets and cipher, spends 7.6 to 8.2 µs (`go run ./tools/echo`). Of the runs on the cluster, only the last three were made at the present cost.

### 50,000 nodes

`tools/site` writes a full site of 8-accelerator nodes on 64 feeders, with 30,000 jobs running and 100,000 submitted by 1,000 skewed users. Five controllers and 32 allocators each had a machine of the cluster, the allocators' with
4 cores. The agents were packed on 36 more, each with its own key and socket. The tunnels' MTU was 60,000 bytes. In the 300 s that were measured, the leader's machine and then an allocator's lost power for 15 s.

```sh
go run ./tools/site -controllers 5 > site.json
splay bench site.json --out run --credentials keys --controller-machines $C --machines $A \
  --allocators 32 --allocator-machines $L --agents-per-process 700 --clients 64 --reads
```

| at commit 8083b44 | run 1 | run 2 | target |
|---|---|---|---|
| promises broken; leases lapsed | none; none | none; none | none |
| goodput | 0.9748 | 0.9738 | within 0.003 of `splay sim` |
| swing | 6.8 MW, 1.6 U | 6.8 MW, 1.6 U | under 3 U |
| replies a second | 458,000 | 459,000 | |
| round trip: p50, p99, p99.9, ms | 2.1, 10, **31** | 2.5, 16, **43** | p99.9 ≤ 20 |
| an allocator: cores on average; most memory | 0.81; 92 MB | 0.85; 93 MB | |
| the busiest controller: cores; memory | 0.79; 669 MB | 0.77; 676 MB | |
| the allocators' machines, busy: median; most | 45%; **55%** | 47%; **62%** | under half |
| a page of 1,000 grants: p50, p99, ms | 178, **293** | 180, **313** | p99 ≤ 200 |
| the slowest rejoin, s | 2.0 | 2.2 | 10 |

A machine's load includes its tunnel, and time that its host took. In the first run the other reads had a p99 of 24 to 45 ms, and submissions, offered at 2,500 a second, one of 22 to 27 ms.
A page of grants waits for each of its nodes to confirm, and these nodes renew less often.

### On 16 allocators, and 125,000 nodes on 40

These runs have one allocator for 3,125 nodes, and 560 agents to a process. The power cuts were the same. In the last two, the cap was also cut by a tenth for the last minute.
The largest had `tools/site -nodes 125000 -feeders 160 -queued 250000 -over 100`, which is a million accelerators and 75,000 running jobs, and 80 machines of agents.
**None kept every promise.** The cap and the jobs held in all three.

| | 50,000 nodes, a018862 | 50,000 nodes, 8496f54 | 125,000 nodes, c134496 | target |
|---|---|---|---|---|
| the most of a machine that its host took in 10 s | 41% | 63% | 63% | |
| most nodes lapsed at once; time with any lapsed for no known fault | **6; 0.5 s** | **1,171; 10.8 s** | **1,059; 29 s** | none |
| goodput | **0.9674** | **0.9656** | **0.9465** | 0.977 before the cut |
| swing | 2.4 U | **3.07 U** | **6.0 U** | under 3 U |
| ballast | **3.4%** | **1.7%** | **7.4%** | 0.5% |
| replies a second | 473,000 | 466,000 | 1,132,000 | |
| round trip: p50, p99, p99.9, ms | 5.8, 23, **60** | 6.2, 48, **126** | 7.8, 75, **230** | p99.9 ≤ 20 |
| an allocator: cores on average; most memory | 0.72; 105 MB | 0.80; 113 MB | 0.78; 203 MB | |
| the allocators' machines: cores; busy at the median; at most | 4; **53%; 60%** | 8; 35%; **59%** | 4; **57%; 70%** | under half |
| a page of 1,000 grants: p99, ms | **204** | **348** | **423** | 200 |
| the most that the meter fell behind | 0.15 s | 2.0 s | 1.3 s | |

The hosts took over a fifth of 15 of the 51 machines in the second run, and of 40 of the 125 in the third. That is the likely cause of the lapses, but the nodes were not traced to those machines.

The ballast is splay's own fault. In the second run's calm stretches it was under 0.1% of the draw, at a goodput of 0.975. But any fall of half the budget, such as lapsed nodes make, has every feeder
hold its own narrow band for the next half-minute, which burns about 3%. The largest site was never calm for long, and after its cut **it burnt 14%** until the run ended.

The simulator takes an hour at 50,000 nodes, and was not run at these sizes.

### The controllers at 125,000 nodes

Real controllers hold 125,000 nodes, with 75,000 jobs running and 250,000 queued, on a part of one machine. No agent runs. Each range is of three runs.

```sh
go test ./test/e2e -run none -bench LargeSite -benchtime 1x
go test ./internal/cluster/controller -run none -bench LongestTurn -benchtime 1x
```

| | measured | target |
|---|---|---|
| the longest turn of Raft's loop, a takeover included, with made-up telemetry (six runs) | 0.3 to 5.8 ms | 20 ms |
| elections after the leader is killed, with five controllers and twelve busy programs on two cores | 1 | 2 |
| the longest gap in submissions then | 0.38 to 0.41 s | 1 s |
| `splay wait` on 100,000 ended jobs | 1.4 to 2.8 s | 5 s |
| `splay nodes --limit 0` | 1.6 to 3.6 s | |
| the leader's cores with 5,000 callers in `wait`; with none | 0.33 to 0.36; 0.08 to 0.10 | under 1 |

A page of 1,000 grants from 4,000 live nodes has a p99 of 180 ms on loopback. With round trips of 12 ms it has **228 to 236 ms**, against a target of 200.

### Overload

`go run ./tools/overload SPLAY` puts three controllers on one core of one machine, and takes a set part of that core from them. Their capacity is the least part on which they need no pace.
Three runs with `-nodes 2600`, which needed 58 to 63% of the core, while other benchmarks kept half of the machine busy:

| | measured | target |
|---|---|---|
| at 90% of capacity, all are paused for 2 s | every lease is back after 2.5, 3.3 and 2.5 s | 5 s |
| then they are at 500% for 15 s | 1.8, 2.4 and 2.4 s | 5 s |
| at 150%: the most nodes lapsed in the first 5 s | 141, 217 and 1,611 | |
| at 150%: further lapses in the next 23 s | 0, **977 and 232** | no flapping |

In the simulator no node lapses at 150%, and at 300% about half keep their leases. In neither does any flap (`go test ./internal/lab/sim -run Overloaded -overload-seeds 100`).

### Submissions

`tools/submissions DIR` sends jobs, one a request, from 64 clients with skewed users, to three Nomad 1.11.3 servers with no clients, and then to three controllers that serve 200 full nodes. Three runs on one machine:

| 25,000 jobs | a second | p50, ms | p99, ms |
|---|---|---|---|
| Nomad, over plain HTTP | 820 to 1,260 | 42 to 55 | 181 to 478 |
| splay, over TLS | 6,900 to 10,700 | 5.6 to 8.7 | 12 to 19 |
| splay, with 100,000 queued | 8,100 to 11,900 | 5.1 to 7.5 | 13 to 18 |

That is 8.4 to 9.1 times Nomad's rate in the same run; the targets are 3 times, and a p99 of 25 ms. No lease lapsed.

These ran on a part of one machine, beside other work, each with `tools/site -controllers 3` and packed agents:

| case | `tools/site` also has | result |
|---|---|---|
| submission to start, with room | `-nodes 2000 -feeders 3 -full 0.5 -queued 120 -over 110 -seconds 125` | p50 50 ms and p99 104 ms; the target is 250. At twice that rate the ramp fills within a minute, and jobs wait for it. |
| 40,000 submissions at once | `-nodes 200 -feeders 2 -queued 40000 -over 1 -seconds 40 -settle 10` | all acknowledged within 1.9 s; no lapse |
| more than the queue holds, with `--clients 256` | the same, but `-queued 510000 -seconds 95` | 474,000 acknowledged, and then calls for users at their share refused with `resource_exhausted`; no lapse; 1.0 GB a controller |

### How many feeders

Each feeder has its own ledger. Few ledgers pool watts better. Many spread the work, and fewer nodes move when a controller dies. Aim for 250 to 1,000 nodes to a feeder, and no fewer feeders than controllers.

| feeders | 1 | 8 | 64 |
|---|---|---|---|
| `halvard` in `splay sim`: goodput; swing, MW | 0.9794; 0.73 | 0.9785; 0.67 | 0.9756; 0.97 |
| `giants` without its feeder cap, the same | 0.9744; 2.1 | 0.9733; 2.7 | 0.9678; 3.0 |
| live: goodput | 0.968 to 0.971 | 0.967 | 0.960 to 0.961 |
| live: a surviving controller's cores, the mean | 0.3 | 1.3 | 1.5 |
| live: round trip, p99.9, ms | 24 to 26 | 5.0 | 4.6 to 4.9 |
| live: the dip when the leader is killed, MW of 67 | 1.5 to 3.1 | 0.5 to 0.6 | 0.4 to 0.5 |

The simulated rows are of one seed at commit 66a1028. The live rows are two runs each on one machine, of `tools/site -nodes 6000 -feeders N -controllers 5 -queued 0 -seconds 50 -settle 25 -kill 42`. No lease lapsed in any.

### Against v0.1.0

`tools/site -nodes 10000 -feeders 13 -controllers 3 -queued 0 -seconds 30 -settle 15`, with `--agents-per-process 1000`, which nearly fills one machine. The two took turns.

| three runs | `v0.1.0` | 66a1028 |
|---|---|---|
| goodput, while power is still returning | 0.416, 0.416, 0.416: the floor | 0.937, 0.857, 0.928 |
| most nodes lapsed | all, all, all | 0, **all**, 0 |
| a controller's cores | 2.3, 1.9, 2.5 | 1.7, 1.7, 1.6 |

In the run that lapsed, the machine's host was at its busiest, and the plant stood still for 1.75 s.

## The live runs at 9fd1c08

The figures of the large runs are on [the results page](../docs/results/scale.md). They follow the mending of [slow servers](slow-servers.md), and of the ballast that a dip used to set off.
The allocators' machines had 6 cores in place of 4, and the agents had a few more machines, so not all of the gain is the code's. One run of 150 s on the old machines, with calm hosts, also lapsed nothing: it had a goodput of 0.974 before its cut, and a round trip of 29 ms at p99.9.
The three runs' rows of power were lost, so their goodput before the cut is not known.

An allocator took 0.69 of a core at both sizes, which is 25 µs for a reply, and at most 218 MB. The busiest controller took 0.47 of a core at 50,000 nodes, and 1.04 cores and 1.7 GB at 125,000. In every run, at least one read of the metrics failed, which was not traced. The slowest rejoin at 125,000 nodes took 10.8 s.

At 125,000 nodes the eight largest bouts of lapses were seven on one machine of agents and one on another. No server's machine lost over 28% in those seconds, and nodes of the same feeders on other machines would have lapsed too if a server had been the cause.

### 2,000 nodes, old against new

Halvard for 130 s, with the leader killed, ran in turn on only five machines of agents. One of those stood still for up to 1.2 s at a time, and every lapse of the new version was on it.

| | c5e4e74 | 9fd1c08 |
|---|---|---|
| goodput; the simulator's | 0.9681, 0.9688, 0.9675; 0.9775 | 0.9715, 0.9710, 0.9765; 0.9777 |
| ballast | 1.5, 2.2, 2.5% | 1.1, 1.6, 0.05% |
| seconds with a node lapsed | 6.5, 6.1, 7.6 | 1.1, 1.4, 0 |
| a controller's part of a core | 55 to 56% | 39 to 46% |

A stalled machine stalls the simulated jobs on it, so these are further from the simulator than the runs on eight machines. A few lapses on a site of this size still come with over 1% of ballast.

### A request's cost

Six runs each, in turn, beside other benchmarks: 20.2 to 25.3 µs at bf03b58, and 20.5 to 25.0 at b4094a0, with an echo of 8.2 to 9.9. Nothing was done to it, and the target of 20 is still missed. Keeping sums in place of planning every claim was not tried.

## Why `halvard-10x` scored under `halvard`

It was 0.9746 against 0.9785, and is now 0.9764 against 0.9779 for the same three minutes, in one simulated run each. So the shorter run is not the cause. Its feeders are as large as `halvard`'s, but there are 64 of them,
and each used to burn ballast against its own wobble: see [the band on many feeders](anchor-and-envelope.md#several-feeders). I take the 0.0015 that is left to come from its nodes of 8, over which more of the jobs are gangs
that need wider margins at their edges. I did not measure that by itself.
