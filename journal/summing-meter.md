# A meter that keeps up

**The problem.** 125,000 live nodes had no verdict. The benchmark's caller took every renewal and every change of draw, sorted them, and followed every node's lease. It needed 1.7 s for each
second, and its queue was bounded in messages, so it filled 32 GB.

**The roofline.** The verdict needs the highest *sum* of the grants, and of the draw, at any instant. An exact answer must see every change of a sum once, in order: about 1.8 million a second. Decoding one and
passing a heap of 40 machines is about 100 ns, so 0.2 of a core. Renewals that change nothing, and everything about single nodes, need never leave their machine.

| option | exact | why not |
|---|---|---|
| add up each machine's highest sum in each row of 100 ms | no | It overstates. Grants run within 0.05% of the cap, so sound runs would fail; and the check of the draw against the grants would become lenient. Not built. |
| sums in cells of 100 µs, with each machine's peak in each | no | A machine of 3,000 nodes has only four or five changes to a cell, so it saves little, and strictness would rest on an argument about latencies. Not built. |
| **each machine follows its nodes' leases, and sends the changes of its sums** | yes | chosen |

`BenchmarkMeter` in `internal/lab/testbed` feeds it 125,000 made-up nodes on 40 machines. Three runs each, in turn, on 4 cores of an AMD EPYC virtual machine:

| for each second of the site | c5e4e74 | now |
|---|---|---|
| the caller's merging, s | 1.44, 1.31, 1.29 | 0.23, 0.23, 0.21 |
| sent to the caller, MB | 73 | 27 |
| all the machines together, s | 0.61, 0.55, 0.50 (encoding) | 0.40, 0.40, 0.37 (summing and packing) |

The old figure leaves out decoding, and is a little under the 1.7 s of the real run. Three changes were made together and not timed apart: the leases moved to the machines; the streams, which are each in order already,
are merged by a heap and not sorted; and the sum over the machines is kept up, where it was added anew for every change.

The queue is now packed bytes, and a run fails when it passes 512 MiB. Holding the machines back would only have moved the pile to them. The times at which nodes reach their floors also grew without bound, and are now sent only if the scenario hits nodes.

**Strictness.** One test gives random readings both to five machines and to one meter that sees every node, and requires the same records. Another plants the least fault of each kind across machines: one watt over a cap, watts taken or drawn a
nanosecond early, a renewal a nanosecond late, a lease a microsecond too long. Five planted bugs show that these tests can fail. The allowance for the clocks' error is as it was.

**Left.** News of a gang that spans machines still goes to every machine, so that part grows as the square of their number.
