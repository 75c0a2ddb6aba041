# Reads that keep up

Unless it says otherwise, a figure is of three real controllers with 125,000 nodes and no agents, on 6 cores of an AMD EPYC virtual machine, old and new in turn. The benchmarks are `BenchmarkLargeSite…` in `test/e2e`.

## Waiting for 100,000 ended jobs

`wait` made one call for each job. The roofline is encoding and decoding 100,000 records, which is under a second.

| | s |
|---|---|
| c5e4e74 | 173, 164, 158 |
| lists of ended jobs, with a filter on the ids (on a busy machine) | 6 to 12 |
| **the same lists, begun by a page token** | **1.5, 2.8, 1.4** |

The wrong guess was that printing a line for each job took the time. A request with a filter goes as JSON, so that an older controller refuses it, and then so does the answer. A new call for many jobs was not needed: an end is final, so any list may tell of it.

## 5,000 waiters

The roofline is one look at the state for each waiter when it changes, and one call a minute each: under a tenth of a core. The figures include 50 submissions a second.

| cores of the leader | with no caller | with the waiters |
|---|---|---|
| c5e4e74 | 0.35, 0.39, 0.33 | 1.31, 1.48, 1.42 |
| one goroutine looks for all of them | 0.21, 0.23, 0.21 | 1.15, 1.03, 1.14 |
| **and a call lasts a minute, with one linearizable read** | 0.08, 0.10, 0.09 | **0.33, 0.36, 0.34** |

The fall in the first column comes of [other work](raft-loop.md). The guess was that 100,000 timers a second were the whole cost, and they were a quarter of it. Most was the calls: each waiter came back every 7.5 s, and made two rounds of Raft.
The short calls were there to get away from a controller that is cut off. Such a controller now ends its waits itself.

## Listing all nodes

A page asks the allocators for its agents' versions, and waited out a deadline of 100 ms if any of its nodes was down. It now ends once every allocator has answered. With all nodes down, which is the worst case, that took the list from 21.5 and 19.7 s to 1.6, 3.6 and 1.9.
A third run of the old release left 2,000 nodes with no state, and gave no time.

## A page of grants

A grant is fresh only if its node spoke during the read, so the floor is the longest pause between two asks, which is 150 ms on a large site, and three trips. The answer is fetched every 25 ms.

A node had to echo a stamp from after the read began, which took a second round trip. One slow reply makes a node pace itself by 100 ms, and among 1,000 nodes some node always had one. But an ask already says how long ago its stamp came,
so its first ask can be dated. The price is that a fresh grant now assumes what leases do of the clocks.

| p99, ms | c5e4e74 | now |
|---|---|---|
| simulated, with up to 1, 10 and 20 ms of jitter on each trip (`BenchmarkReadGrants` in `internal/power/allocator`) | 180, 290, 315 | 180, 190, 215 |
| 4,000 live nodes on loopback | 220, 182, 185 | 180, 180, 182 |
| the same, with round trips of 12 ms at the median and 22 at p99 | 328, 333, 311 | **236, 228, 230** |

The last row misses the target of 200 ms. The 50,000-node runs, which had 293 and 313 ms, had round trips of 2 ms and 10 to 16; they were not repeated for this.
To get well under the floor, a server would have to call on its nodes unasked. That is a new kind of datagram, and was not built.
