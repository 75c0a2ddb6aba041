# Keeping the simulation out of the daemons

## The problem

The guard and the agent imported the simulated plant, and every datagram of a controller passed through a fault injector that production never set. Nothing failed
because of it, but a reader could not tell what runs on a real node. The events of a scenario were read in three places and its users were written twice,
and the copies had drifted: with two orders of a cap at one instant, the simulator sent the last twice and the benchmark sent each.

## Options

| for | option | result |
|---|---|---|
| the daemons | a second binary for benchmarks | not built: `simulate: true` is a documented setting of the one binary, and a benchmark should run the code that ships |
| | faults in a proxy, or around the socket | not built: a partition is of nodes, and many nodes share one process and address. A proxy would also be measured with the lease plane |
| | the daemons take `agentd.Supplied` and `controllerd.Surroundings`, which `harness` fills in | kept. Production passes nothing, and a request meets one test for nil |
| events | a `scenario.Stage` for each driver, and one `Player` | kept. What a fault does to a process stays with the driver, since that really differs |
| users | run the live client in virtual time | not built: it has goroutines and sockets, so a seed would not replay |
| | one `rig.Users` that keeps the records, over calls that call back | kept |

The records of a scenario with eleven events of nine kinds were the same byte for byte before and after, under `splay`, `static` and `reactive`.

## A broken Book

Each controller now checks the Book after every change. It could log the breach and go on, or stop. It stops: all controllers apply the same log, so all would serve
leases from the same wrong Book, and a site at its floor keeps the cap. The cost is that such a bug stops every controller until it is mended.
