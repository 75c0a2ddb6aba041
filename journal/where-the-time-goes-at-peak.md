# Where the time goes at full size, with the faults at peak

[The earlier table](where-the-time-goes.md) was made while [nearly all calls to standing nodes were lost](bugs/calls-to-standing-nodes-were-lost.md), and none of its runs had a cut. This one has both mended. The machines, the sampling and the limits of the phases are as there.

## The method

```sh
go run ./tools/gigawatt -live -sealed -lift 240 -apart 30 -cuts -kills=false > site.json
splay bench site.json --out run --credentials keys --port 7600 --start-over 100s --agents-per-process 1024 --reads \
  --allocators 24 --allocator-machines … --controller-machines … --machines …
```

| second | what happens |
|---|---|
| 0 to 100 | The 125,000 agents start, a feeder at a time. |
| 265 | The giant is submitted. |
| 295 | One of its nodes dies. |
| 325 | The leader's machine loses power, and the cap is cut to 90%. |
| 355 | An allocator's machine loses power, and the cap is cut to 85%. |
| 385 | The cap is cut to 80%. |
| 400 | The 17,500 jobs of one node are cancelled. They have a seventh of the site. |

A machine that loses power is cut off first, so that it sends no reset. It is back 6 s later, without its unsynced writes. A cut's limit is about 1 s: a call to each node, a lease's term for one that does not answer, and the cards.

## Before any mend of speed

This is one run of 04f0fd4d.

| phase | limit | half done | 90% | the last | why the last were last |
|---|---|---|---|---|---|
| Nodes come to stand. | 102 s | 52 s | 92 s | 106 s | A host took 54% of one allocator's time as the last ones started. |
| The draw rises to its level. | 102 s | 144 s | 228 s | 243 s, for 99% | All waited for the corridors, which rose by about 60 MW of the 167 MW that a minute allows. |
| The giant's ranks begin. | 0.4 s | 7.0 s | 7.5 s | 18.7 s | The half waited for the corridors to make room, and the tail for the minute's window. |
| Its ranks stop after a death. | 5 s | 8.7 s | 8.8 s | 9.5 s | The node was called silent after 3.1 s. |
| They begin again. | 10.4 s | 17.5 s | 17.7 s | 19.4 s | The leader waited a span and a half, until 16.4 s. |

| cut | the grants fit | it is in force |
|---|---|---|
| beside the leader's loss | 1.8 s | 5.6 s |
| beside an allocator's loss | 0.8 s | 7.1 s |
| with no fault | 0.8 s | 8.6 s |

| request, the faults included | limit | typical | slowest 1% |
|---|---|---|---|
| The giant is stored. | 5 ms | 70 ms | only one was timed |
| A node's ask | 2 ms | 7.7 ms | 143 ms |
| The site's status | 2 ms | 21 ms | 585 ms |
| One job is read. | 2 ms | 20 ms | 520 ms |

The last column is the part of the time in which some thread on a machine waited for a processor, from `/proc/pressure/cpu`.

| | computing | in the kernel | idle | taken by the host | datagrams a second | a thread waited |
|---|---|---|---|---|---|---|
| agents, while nodes come to stand | 21% | 8% | 64% | 6% | 95,000 sent | 9% |
| allocators, then | 10% | 18% | 65% | 7% | 168,000 read | 17% |
| agents, while the draw rises | 38% | 11% | 46% | 5% | 176,000 sent | 20% |
| allocators, then | 13% | 22% | 59% | 6% | 233,000 read | 23% |
| controllers, then | 5% | 9% | 72% | 14% | 18,000 read | 9% |
| agents, until 90% of the giant has begun | 43% | 11% | 42% | 4% | 228,000 sent | 23% |
| allocators, then | 15% | 22% | 58% | 5% | 319,000 read | 23% |
| agents, in the cut with no fault | 44% | 13% | 38% | 5% | 337,000 sent | 26% |
| allocators, then | 19% | 23% | 56% | 2% | 393,000 read, 606,000 sent | 24% |
| agents, after the cancellations | 59% | 19% | 18% | 4% | 1,121,000 sent | 49% |
| allocators, then | 26% | 34% | 37% | 3% | 857,000 read, 197,000 dropped | 41% |

The servers used 13.9 cores. Goodput was 0.68, with a swing of 121 MW, 9.7% of ballast and a slowest job of 0.54. The grants never passed a limit, and the swing and the grid's limit held. **Two promises broke.**

- The cuts were late by 15 s in all.
- Nodes had no lease for 65 s in all. The cancellations lapsed 37,913 at once. Each cut lapsed 340 to 750, and four bouts of 1,300 to 5,000 came with no planned fault, beside slow allocators and moves of feeders. The first feeder's nodes lapsed over and over for their first 30 s.

So the mended calls removed the storms of recounts, and changed no phase's time. The machines still mostly waited, and were short of processors only once the whole site had stopped standing.
