# What a sealed feeder no longer does, and a cheaper lab

The one live run of [the full site](the-full-site-on-one-machine.md) failed on 740 cores. A study of release 8071972e found that a sealed node cost an allocator 510 µs of each second and a packed agent 2,440, and that the lab gave way first: 3,456 nodes kept their leases on 10 cores, and 4,320 did not. These are the steps that come before [standing nodes](standing-nodes.md).

## Deleting the relay and the giants' loans

[The relay](corridor.md) and [the loans](loans-between-giants.md) moved least draws within a job's cycle. Both need a least draw that acts at once, so a node with real accelerators used neither. They flattered only simulated figures, and kept every sealed node writing and asking. Keeping them behind a switch would have kept 900 lines, in the ledger, the agent and the guard, that no real site should turn on. Commit 32630efe is the last that has them.

This is what the simulated sites lose, on seed 4101. Each pair is before and after.

| scenario | goodput | slowest job | swing, of the budget | ballast | writes a card a second |
|---|---|---|---|---|---|
| `dominant` | 0.949, 0.947 | 0.94, 0.93 | 0.97, 0.85 | 10.0%, **12.7%** | 1.8, 0.00 |
| `two-giants` | 0.955, 0.947 | 0.94, 0.93 | 0.98, 0.91 | 6.8%, **12.7%** | 3.7, 0.00 |
| `three-giants` | 0.956, 0.947 | 0.94, 0.93 | 0.98, 0.90 | 7.2%, **12.6%** | 5.4, 0.00 |
| `grid-code` | 0.951, 0.947 | 0.94, 0.93 | 0.27, 0.25 | 13.0%, **15.1%** | 4.5, 0.00 |
| `two-giants-rough` | 0.922, 0.923 | 0.91, 0.91 | 0.75, 0.69 | 7.4%, 8.0% | 1.5, 0.00 |
| `giant-life` | 0.795, 0.794 | 0.92, 0.92 | 0.97, 0.97 | 22.1%, 23.1% | 1.5, 0.03 |
| `giant-outage` | 0.947, 0.946 | 0.94, 0.93 | 0.97, 0.92 | 11.4%, 12.6% | 1.5, 0.02 |

The rough cards, which are the nearest to real ones, lose least. In the study, the gigawatt site's goodput rose by 0.003 to 0.010.

## No leveller on a sealed feeder

The leveller planned every 10 ms for nodes that followed none of its offers. The study's trial skipped it altogether, which saved a fifth of a request. But its survey is also the leader's only account of ballast, of the jobs' swings and of the pools that bind. So a sealed feeder is still surveyed, ten times a second, and is not planned. A site with no budget of its own keeps the leveller, since the leader paces its starts by the band.

## The lab

- **Packed agents share a loop and a socket**, in crowds of up to 512, with a beat of 2 ms. Each keeps its own identity, keys, state and guard. A process with under 48 agents runs them as real ones are run.
- **A large plant steps every 25 ms** if its sensors hold each reading for 100 ms anyway.
- **`limits_from_s` says when a site is sealed.** The lab sealed at 20 s whatever had happened. The failed run was still at its floors then, and a site that is sealed at its floors scores 0.66 over 215 s, against 0.855. Nothing waits for the level, since every machine's plant follows one timetable, so `tools/gigawatt -lift` must give the site long enough.
- **Each allocator of the simulator may run on its own worker.** The records are the same for any number of workers.

## What each gains

These are live runs of 864 sealed and wired nodes with one allocator, on four cores of a busy machine, 11 s after the giant's submission. Costs are in µs for each node and second. No lease lapsed.

| | runs | asks a second | allocator | packed agent | plant | p99.9 in the server |
|---|---|---|---|---|---|---|
| commit 32630efe | 3 | 14 | 426 to 447 | 1,417 to 1,532 | 212 to 228 | 12 to 14 ms |
| with no relay and no loans | 1 | 10 | 346 | 1,302 | 230 | 4.7 ms |
| and one loop, and longer steps of the plant | 2 | 10 | 323, 334 | 650, 657 | 87, 93 | 4.4, 6.1 ms |
| and no leveller | 3 | 10 | 244 to 286 | 586 to 697 | 79 to 100 | 3.8 to 4.3 ms |

So an allocator's core serves 3,500 to 4,100 sealed nodes, where it served 2,300, and the target is 40,000. The runs were of 20 s in the giant's first ramp. Their goodput was 0.74 to 0.76 in the first row and 0.74 to 0.75 in the last, with 11 to 12% ballast. One run of the third row scored 0.72, since its giant waited 8 s and not 4.

With 2,592 nodes on the same four cores, once each, the first program had over 5,000 lapses and the last had none. Its allocator shared one core with the controller, and its p99.9 was 60 ms.

The simulator ran 8 s of 12,960 nodes that were sealed from the start, with five allocators and four workers, once each. Its founding takes 3 s of these.

| | seconds |
|---|---|
| with no relay | 25.4 |
| and allocators side by side | 24.4 |
| and no leveller | 16.8 to 19.8, in three runs |

**Allocators side by side gain nothing on four cores**, and on 3,456 nodes they lost: 16.9 s against 13.3. I had expected a third. With three workers on the nodes, the fourth already had little but the servers to do. A window is 0.5 ms, so it has about 60 requests, and an allocator's scans come as lumps that no other worker can share. Polling for 3 ms in place of 0.2 did not help. Eight workers are untried. The plant, a sixth of the time, is still serial, so the target of 0.5 s for each second needs standing nodes first.
