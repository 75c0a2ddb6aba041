# A server that is slow, but not dead

## The problem

Three large live runs lapsed leases, on virtual machines whose hosts took up to 63% of their time. The guess was that the agents' machines had stood still, which no protocol can ride out. **That guess was wrong**, at least for the run that was traced.
The earlier runs' records had only sums of 10 s, and could not be traced.

A build that printed each lapsed node's last twenty datagrams ran 50,000 nodes on 16 allocators for 130 s, with a real-time thread on every core to notice stalls. No agents' machine stalled for over 40 ms. One allocator's lost 50 to 65% of its time, with stalls of up to 92 ms,
and three more lost 20 to 40%. There were 49 lapses:

| nodes | what happened |
|---|---|
| 47 | A slow primary left them unanswered, and they moved to the standby, which served them well. A routine recount then closed their epoch after 700 ms, since fewer than a tenth had strayed. |
| 1 | Its primary and its standby were both slow. |
| 1 | Its primary was slow, and the standby left both of its asks unanswered. |

The leader also kept handing feeders back to the slowest allocator, because one with few feeders has no pace. The slow machine's tunnel drained too slowly for the socket's buffer, which dropped 19,000 replies. A larger buffer would only queue the pings behind them, and was not tried.

## What each change gains

This is simulated, with 300 nodes on 32 feeders and 8 allocators that are 60% busy. Two of them become 2.5 times as slow, stall for up to 90 ms, and delay or lose packets. Each row adds to the last.

| | seeds of 24 with a lapse | times that a guard began to lower |
|---|---|---|
| before | 9 | 72 |
| a server that has had a pace in the last 3 s is *strained*, and is nobody's standby | 4 | 12 |
| a recount waits 2 s for any stray, unless a lower cap is waiting | 1 | 8 |
| the leader moves an overloaded server's feeders to rested ones, one a second, and gives it none for a minute | 0 | 0 |

`TestSlowAllocatorsCostNoLease` is harder: all eight also stutter for up to 40 ms, at 40% busy, and the two are 3.5 times as slow. Each failing seed was traced, and each had a cause of its own.

| seeds that lapsed | cause | mended by |
|---|---|---|
| 2 of 24 | A node ignored news of a new primary, because it came in the answer to an ask from before its session. The old primary then shed it as a stranger. | It follows any later epoch, and the old primary still answers its holders. |
| | A strained primary closed while a node was still on its way. | It waits 2 s too. |
| 2 of 80 | A standby that had a pace from one stall of its own shed the copies. | It answers for a strained primary, unless half of the servers are strained. Without that exception, a sudden 200% on the whole site left 116 nodes of 300 with leases, against 223. |
| 1 of 30 | Half were strained, and a paced node asked nobody else. | It asks one controller, once. |
| none of 200 | | |

With three slow allocators of eight at 60% busy, every seed still lapses. The tier then has almost no capacity to spare.

## Live

18,720 nodes ran on 6 allocators of 4 cores. For 25 s a real-time program took 70% of one allocator's cores, in pieces of up to 50 ms. The hosts took up to 71% of another's, unasked, in at least the three new runs. The versions took turns.

| | bf03b58 | with these changes |
|---|---|---|
| runs that lapsed a lease | 2 of 3 | 0 of 3 |
| round trip, p99.9, ms | 123, 45, 198 | 31, 106, 113 |

The round trip stays long, since a slow server keeps one feeder, and is relieved only once it is overloaded. [The large runs](scale.md#the-live-runs-at-9fd1c08) are in the other entry.

A recount that waits has a price. After a pause of every controller, power began to return about 1.5 s later than before. Changes to the band came in between, so the wait is the likely cause and not a proved one.

## Fewer pings

Every server pinged every other 40 times a second, which at 40 allocators is about a tenth of a server's datagrams. An allocator now does so only with the controllers, its feeders' standbys, the primaries that it stands by for, and any that has missed an answer.
It pings the rest a quarter as often. By arithmetic that saves 6% of the datagrams at 40 allocators and 2% at 16. It was not measured apart.

## Telling the two apart

`splay bench` now lists the bouts of lapses by machine, each with how long that machine stood still, what its host took, and the most starved of the servers' machines at the time.
