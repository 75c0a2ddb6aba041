# A large site's leader stood still

An independent tester (a model) ordered curtailments of one or two hundred racks on a site of 20,000 nodes, and submissions then took 2 to 9 s. [A trial of the full site's state](../a-gigawatt-site.md#why-its-recounts-stuck) had shown ticks of 4.5 to 10.7 s, elections and stuck recounts.

**Cause and fix.** Each of these did the whole site's work for a small change.

| what | before | now |
|---|---|---|
| A plan for the curtailments | It read every job and every silent node for each scope. | It sorts them by scope once. |
| An order | It read every job twice, and compared all pairs of orders through a map. | The jobs' sum is kept until one changes, and the scopes are numbered. |
| The search for raises | It walked the records 23 times, on the state's loop. | It sums a list, on a clone and on another goroutine. |
| A division | It read every record four times, and any raise marked every rack. | It reads them once, and marks the racks that differ. |
| The steering | It read every piece of every job. | The feeders' tallies have the sum. |
| A controller's lease plane | It took a whole update under its lock. | It takes 512 nodes at a time, and serves between. |
| An allocator | Its recounts, covers and ceilings waited for a pass over the site, and it counted as lagging. | During a long pass, each feeder that it serves has passes of its own. |

`BenchmarkLongestWiredTurn` did not finish in 400 s before. With a seventh of its racks, the longest turn was 21 s. [The results](../../docs/results/scale.md#states-up-to-the-limits) have its figures now.

**Wrong guesses.** The earlier entry says that this work ran on Raft's loop. It did not: Raft gives up the lead when the state's loop has been away for 5 s. Sixteen parallel ranges of ids looked like the simple fix for the fetch. But 64 allocators would then put a thousand fetches in the sockets of the pings, so that was not built.

**Cost.** During a long pass an allocator fetches its own changed nodes twice. An allocator that has just started still fetches the whole site before it serves. The steering no longer counts an accelerator whose task has ended while the rest of its gang runs.

**Left open.** A change of one rack still divides every limit, on the state's loop.

**Tests.** `TestAPlansWorkDoesNotGrowWithTheCurtailedRacks`, `TestRaisesAreFoundAwayFromTheStatesLoop`, `TestARaiseMarksOnlyTheRacksWhoseSlicesChange`, `TestARecountDoesNotWaitForOtherFeedersNodesToBeFetched`, and those of `served_test.go`.

## Two reports that were not reproduced

A follower had stayed out of touch for 13 s at a round trip of 200 ms under large entries. In virtual time it is back within 3 s of a partition or a restart: see `TestADistantFollowerIsSoonBackInTouchUnderLargeEntries`. That leaves TCP, whose rate falls under loss. It was not tried, since the kernel had no `netem`.

Nodes with 64 jobs had lost their leases under a load of 150%. In simulation, 24 such nodes lost none at 150% or 300%. The simulator charges for each request, but a live server sheds each datagram by itself. So it may open some parts of a request and drop the rest. That is only a lead.
