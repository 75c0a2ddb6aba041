# What waits for the disk

**Problem.** A controller's disk may stall for seconds or fill up. That must not stop it from learning of recounts, serving reads or handing on the lead. And a snapshot of
100 MB must not hold up submissions.

| option | outcome |
|---|---|
| Write, then advance, as the library's examples do. | not built: one stalled sync stops heartbeats, reads and applying |
| The library's asynchronous writes as documented. | not built: it applies only what the local disk has, so a follower with a stalled disk stops applying |
| **Tell the library at once that its entries are stored, and hold back only votes and acknowledgements.** | chosen |

Commitment rests on acknowledgements alone, so this is safe; releasing them early is a planted bug, which the storms catch (seed 140). The queue behind a stalled disk is bounded
at 64 MiB, after which the node drops appends.

Snapshots go in a file of their own, synced every 2 MiB, while the log goes on. bbolt has one writer, so a snapshot inside it would block every append for as long as it
takes. With a 100 MB snapshot taken again and again, three nodes on one disk went from 56,000 to 48,000 commands a second, and the p99 from 3.0 to 3.2 ms.

A purpose-built append-only log would save one of bbolt's two syncs. It was not built: bbolt already gives ten times the 5,000 a second that are needed.

**A wrong guess.** Recovering from bbolt's panics around `Open` was meant to turn a truncated file into a clear message. Without a stored free list, bbolt walks the pages on a
goroutine of its own, and the test died of SIGBUS. The store now reads everything through a read-only handle first.

**Elections.** The library's timer draws on global randomness, so only leaders are ticked. The voters stand in a fixed order after the lost leader, 60 ms apart, which avoids
split votes: the worst of 100 simulated failovers took 0.39 s, and 0.63 s at 25 ms one way. One bug came of it. A follower that forgot its leader and heard from it again before
the next tick showed the library no change of state, and never learned that it had a leader (seed 446).

## The log's figures

These were measured at or before bf03b58, and not since.

Three nodes in one process on one virtual ext4 disk (AMD EPYC, 32 cores), messages encoded but passed in memory, 300-byte commands, each client waiting for its last:
`go test ./internal/daemon/store -run - -bench Proposals -benchtime 8s`.

| clients | snapshot | commands a second | median | p99 | worst |
|---|---|---|---|---|---|
| 1 | none | 1,200 | 0.8 ms | 1.7 ms | 12 ms |
| 64 | none | 56,000 | 1.0 ms | 3.0 ms | 41 ms |
| 64 | 100 MB | 48,000 | 1.3 ms | 3.2 ms | 78 ms |
| 1,024 | none | 205,000 | 4.4 ms | 11 ms | 40 ms |

Simulated, from the leader's crash to the next command applied, over 100 seeds with 3, 5 and 7 controllers: `go test ./internal/cluster/consensus -v -run Resume`.

| one-way delay | median | worst |
|---|---|---|
| 0.25 ms | 0.35 s | 0.39 s |
| 25 ms | 0.59 s | 0.63 s |

At 25 ms with 1% loss, one leader lasts the whole of a simulated 20 minutes.

Live, with three controllers on that machine, 64 clients that submit as fast as they are acknowledged, and 8 that read. The leader is lost, and later comes back. Each row is three runs, on a machine
that other work kept fully busy: `go test ./test/e2e -run - -bench LosingTheLeader -benchtime 1x -count 3`.

| the leader is | longest wait for an acknowledgement: once it is lost | once it is back | jobs a second: before | in the 6 s after it is back |
|---|---|---|---|---|
| killed for 5 s | 0.37 to 0.39 s | 0.04 to 0.07 s | 2,100, 6,400, 5,800 | 2,500, 4,300, 6,500 |
| frozen for 1.5 s | 0.38 to 0.39 s | 0.03 to 0.04 s | 2,000, 3,000, 6,100 | 2,200, 4,900, 5,600 |
| frozen for 5 s | 0.36 to 0.39 s | 0.03 to 0.06 s | 3,000, 3,900, 3,500 | 3,900, 3,700, 3,600 |
| frozen for 12 s | 0.38 to 0.39 s | 0.07 to 0.28 s | 3,300, 3,500, 4,100 | 1,300, 3,400, 4,600 |
