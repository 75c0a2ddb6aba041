# Readers take turns

## The problem

An independent tester (a model) showed that readers could drop a whole site to its floors with no fault at all. With one processor for each controller, 3,000 of `splay jobs --watch` lapsed all 150 leases for about 20 s, and an operator's change took 9.5 s. With four shared processors, 3,000 dashboards lapsed all 400. Allocators did not help, since every lease rests on the controllers' answers to pings. Each reader was far under every stated limit, because the limits counted calls and bytes, and nothing counted processor time.

The cause is Go's scheduler. It has no priorities, and while any goroutine can run it looks at the sockets only every 10 ms. A ping therefore waits behind every runnable reader. Three separate loops do not help if they share one run queue.

## The invariant

At most half of the processors' worth of reads is runnable at once, and reads get at most half of the processors' time. `internal/daemon/cpushare` keeps it, and `TestRandomTasksKeepToTheShare` searches for a break. Work that shows no token has another quarter.

## The options

Only the last was built. The others were rejected by reasoning, and have no figures.

| option | why not |
|---|---|
| Lower the limits on calls | A read costs from 0.1 ms to 150 ms, so no count suits both. |
| A window of calls under way, narrowed when the loops run late | A read spends most of its life waiting for Raft or for the leader. A window that suits waiting calls lets them all become runnable together. It also reacts only after the harm. |
| Admit by the process's processor time | The time is counted after a burst has been let in. It also starves readers when the controller is busy with its own work. |
| Serve the API from a second process at a lower priority | The kernel would then do it all. But every read would have to copy the state across, which costs more than the read. |
| Threads at a lower priority | Go moves goroutines between threads, and a slow thread can hold a lock or stop the collector. |
| **Turns, held while a call computes and given up while it waits** | It needs every wait to be known. There are few: the controller's loop, a wait for a condition, another server, and the caller's own connection. |

## What it gives

Three controllers had one core each of an AMD EPYC virtual machine, with 100,000 queued jobs and one node of mock cards. Readers of 50 users asked again as soon as they were answered, in JSON with gzip, for 16 s. The load had one core. Each row is one run of each build, on a machine that others were using. The cards were looked at 200 times in 10 s, and an operator made five changes.

| readers | 064e19d: looks at the floor | changes of standing | slowest change | answers | now: looks at the floor | changes of standing | slowest change | answers | busiest controller |
|---|---|---|---|---|---|---|---|---|---|
| 2,000 of 1,000 jobs a page | 200 | 13 | failed after 16.5 s | 2,853 | 0 | 0 | 66 ms | 1,581 | 62% |
| 2,000 like dashboards | 186 | 10 | 2.2 s | 48,587 | 0 | 0 | 176 ms | 29,966 | 81% |
| 3,000 of one job | 9 | 5 | 1.6 s | 92,987 | 0 | 0 | 161 ms | 65,089 | 91% |
| 500 searches by label | 0 | 0 | 0.9 s | 2,174 | 0 | 0 | 69 ms | 1,521 | 57% |
| 500 scrapes | 0 | 0 | 0.6 s | 24,573 | 0 | 0 | 80 ms | 11,991 | 68% |
| 500 of a log | 0 | 0 | 0.2 s | 3,630 | 0 | 0 | 152 ms | 2,491 | 60% |
| 50 backups | 127 | 18 | 2.8 s | 478 | 0 | 0 | 140 ms | 286 | 65% |
| 2,000 that connect for each call | 0 | 0 | 39 ms | 27,599 | 0 | 0 | 276 ms | 24,372 | 43% |
| 3,000 with a bad token | | | | | 0 | 0 | 62 ms | 84,388 | 40% |
| 3,000 that replay a TLS hello | 166 | 64 | 3.8 s | 139,970 | 0 | 0 | 1.9 s | 29,540 | 46% |

The price is 30 to 50% of the reads that a saturated controller could answer. In the last row the operator's connection came from the storm's own address, and so waited in its line. Handshakes take turns by address, but no other address was tried. The clients of the row of 2,000 connections ran out of processor first.

## What the bound leaves out

The HTTP server parses a request before a turn and sends the end of the answer after it, and the collector runs beside both. Each request is charged a fixed 50 µs for that, and 2 ns a byte. For the smallest reads it is too little, which is why the leader reached 91%. The leases did not suffer, since that work comes only as fast as turns do, and so cannot pile up.

Changes and nodes' calls take no turns. A follower whose leader is slow answers a read itself after 500 ms, without the measurements, and `GetCoherence` then fails: a seventh of the dashboards' calls did. An operator who floods a controller with searches waits behind their own.

## Wrong guesses

- A turn that lapses after 20 ms looked like a way to do without knowing the waits. But then a long search lapses too, and another begins beside it, without bound. A search now yields every 2 ms, and a backup, which cannot, has a share of its own.
- A read that kept its turn on the controller's loop would be simpler. But on a busy loop each step waits for milliseconds, which would hold all reads to a few hundred a second. A read now pauses, and at most 32 steps of reads wait on the loop.

## Allocators

An allocator has no API, so only other processes can hold it up. Beside four busy processes on two cores, its p99.9 inside the server was 26 to 32 ms, 10 to 11 ms at a niceness of −15, and 3.8 ms in `SCHED_RR`. Those figures are from an earlier trial with 3,200 nodes, and were not measured again. It now takes the guard's rule: real time while it uses under half of a processor, which is up to about 2,500 nodes, and otherwise a niceness of −10. A controller stays out of real time, since its readers would be in it too.

## The rules in detail, as of 0.6.0

All reads together get half of a controller's processors, so no number of readers can cost a lease or an election. That includes waits, logs, backups, scrapes and searches by label, but not changes or the calls of nodes, which have a quarter of their own to be decoded in. The time is shared equally among the roles, and then among each role's callers. A call that cannot begin within 2 s gets `resource_exhausted`. TLS handshakes, the dashboard's files, health checks and refusals share another quarter by source address, and a handshake that cannot begin within 2 s fails.
