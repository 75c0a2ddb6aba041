# One caller must not stop the rest

These are the ways in which one caller, one frozen controller or one bad file stopped everybody. All live figures are from one 32-core machine that other work shared.

## The queue

One user filled the 256 MiB in four seconds. Jobs were limited for each user, and bytes were not.

| option | verdict |
|---|---|
| A limit for each user in the applier | Not built. An old log would replay differently, and lose jobs that were acknowledged. A flag in the command would keep the replay, but a controller of the earlier release halts on a field that it does not know. |
| A fixed share, checked before proposing | Not built. At a half, two users fill the queue; at a sixteenth, the usual site with one heavy user loses most of it. |
| A dynamic threshold, checked before proposing: held ≤ 4 × free | Chosen. The 4 reproduces the documented 400,000 of 500,000. With 64 KiB jobs, four greedy users get 3,276, 656, 36 and 0, and an operator still 102. |

The check sees only applied jobs, so what is under way has to be bounded, or 4,096 calls of 64 KiB pass it together. Two things were missed in the first design.
A job's size on the wire is no bound on its room in the queue: an empty word is 2 bytes there and 16 here, so a call is weighed by the larger. And a caller that hangs up would free its weight
while its job was still in Raft, so a submission holds its weight until it has an outcome.

## Stalled readers

Two callers could each take half of the places, and an answer that nobody read was kept for ever. With 4,800 unread pages of 1,000 jobs, the controller peaked at 3,378 MB and refused the operator and the nodes.
It now peaks at 184 MB and serves both.

A deadline alone bounds the time and not the memory. A small number of places for each caller would refuse many cheap reads at a cut-off controller, where each waits a second. So calls are weighed in bytes,
pages before they are made, under the same kind of threshold as the queue, and each role has its own pools. Connections are still not counted, nor are answers small enough to fit the server's buffer; only the deadline bounds those.

## The frozen leader

Every round of linearizable reads is a heartbeat. A frozen controller's socket collects thousands, and it answers them all when it wakes. Raft is still probing it, and takes each answer as leave to send the probe again.
In the simulated cluster, 1,000 rounds of reads had 1,073 MB sent for 1 MB of log.

Dropping the repeats as they are sent was considered, but Raft would still gather and size each 1 MiB on the leader's loop. So the answers are dropped instead, all but one in 50 ms, and only from a follower that is being probed.
Acknowledgements of reads are cumulative, so the next answer that passes serves for the rest.

`BenchmarkLosingTheLeader`, old and new in turn, three runs each, at a load average of 17 to 55:

| frozen for | longest wait after it wakes, s: old | new | jobs a second after it wakes: old | new | runs with an extra election: old, new |
|---|---|---|---|---|---|
| 1.5 s | 0.37, 0.72, 1.25 | 0.04, 0.04, 0.03 | 2,627, 1,711, 3,426 | 2,211, 4,937, 5,634 | 2, 0 |
| 5 s | 2.9, 6.0, 2.2 | 0.03, 0.03, 0.06 | 2,088, 2, 1,848 | 3,945, 3,681, 3,642 | 2, 0 |
| 12 s | 6.0, 2.7, 0.02 | 0.28, 0.10, 0.07 | 5, 11, 6,932 | 1,251, 3,365, 4,595 | 0, 0 |

A wait of 6.0 s is the whole of the time that was watched. The rate before the freeze was 2,000 to 6,400, with the machine's load. On a quieter machine one run of each gave 7,500 to 10,600 (old) and 7,200 to 9,200 (new) before the loss,
so the noise hides any cost of the weighing.

## A flipped bit

Recovering from bbolt's panics, as before, cannot catch a stack overflow, a panic on its own goroutine, or a loop over two thousand million overflow pages. Its `Check` follows the same numbers.
So the store walks the pages itself first. With each of the 524,288 bits of a small database flipped in turn (`-every-bit`), 117,985 were refused and the rest opened with exactly the same contents.

A damaged meta page is now refused too. bbolt falls back to the other, which forgets the last transaction; that is safe among three controllers, and loses an acknowledged job on a sole one.

## YAML

The library limits the number of aliases, not the text that they stand for. The test written for that found a worse case with no alias at all: 20,000 repeats of one key, in 80 kB, make an error for every pair, and passed 8 GB.
