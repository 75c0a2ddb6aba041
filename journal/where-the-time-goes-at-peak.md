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

## After the mends

Each mend has its own entry, with what it gained by itself: [the giant's start](a-giant-starts-in-two-steps.md), [the rise](the-rise-waits-for-its-last-feeder.md), [the restart](the-giants-restart.md), [leave from any server](leave-from-any-server.md), [a cut beside gangs](seeing-a-gang-at-work.md), [the state's turns](effort-in-each-turn.md) and [an allocator's work](what-an-allocator-spends.md). The giant has witnesses in runs 2 to 5.

**No run kept every promise.** In each, the grants stayed under every limit, no job was lost, and the swing and the grid's limit held. In each, some cut was late and some nodes had no lease.

| | run 1 | run 2 | run 3 | run 4 | run 5 | `static`, simulated |
|---|---|---|---|---|---|---|
| commit | 04f0fd4d | a6df9916 | b2a02aff | b2a02aff | b2a02aff | |
| machines of agents | 22 | 22 | 30 | 25 | 25 | |
| part of the allocators' time that their hosts took | 6% | 12% | 10% | 13% | 20% | |
| the rise to 90% | 228 s | 174 s | 168 s | 162 s | 165 s | |
| 90% of the giant's ranks begin; the last | 7.5; 18.7 s | 2.8; 4.8 s | 3.0 s; 306 never did | 2.9; 4.6 s | 3.8; 17.8 s | |
| the same after a death | 17.7; 19.4 s | 16.4; 18.5 s | it was not running | 16.7; 36.0 s | 17.6; 19.3 s | |
| the giant's attempts that no planned fault ended | 0 | 0 | 1 | 1 | 2 | |
| a cut beside the leader's loss | 5.6 s | 3.3 s | 6.5 s | 7.3 s | 6.4 s | |
| a cut beside an allocator's | 7.1 s | 8.3 s | 6.0 s | 10.2 s | 25.1 s | |
| a cut with no planned fault | 8.6 s | 39.6 s | 13.6 s | 20.9 s | 32.1 s | |
| the most nodes lapsed at once | 37,913 | 1,970 | 3,194 | 3,597 | 4,444 | |
| time with some node lapsed, and no planned fault | 65 s | 35 s | 98 s | 98 s | 151 s | |
| cores of allocators; of controllers | 10.6; 3.3 | 9.9; 4.5 | 10.1; 5.5 | 11.2; 6.2 | 12.7; 7.2 | |
| goodput | 0.68 | 0.64 | 0.61 | 0.60 | 0.53 | 0.77 |
| slowest job | 0.54 | 0.47 | 0.59 | 0.35 | 0.15 | 0.81 |
| swing | 121 MW | 123 MW | 118 MW | 121 MW | 120 MW | 183 MW |
| ballast | 9.7% | 11.6% | 13.8% | 13.9% | 16.6% | none |

`static` restarts a job in no time, and breaks the grid's limit by half. Goodput is counted over the 160 s from the giant's submission, so each second in which the giant does not run costs about 0.002.

In each of runs 3 to 5, the host of one machine of agents took 55 to 77% of it for tens of seconds. That machine has 4,000 to 5,000 nodes, over 1,000 of them the giant's, and it had the largest bouts of lapses. After run 3, I left out the five machines of agents that had lost the most, and ended a fourth run in its set-up to do so. Another machine then starved. The allocators were never chosen.

**Goodput fell from run to run, and the cuts became slower. These runs cannot say how much of that is the hosts', and how much the code's or the witnesses'.** No run of the old code shared their machines.

### The phases of run 4

Its hosts were quiet until second 300, and until then at most 72 nodes lapsed, for under a second in all.

| phase | limit | half done | 90% | the last | why the last were last |
|---|---|---|---|---|---|
| Nodes come to stand. | 102 s | 53 s | 93 s | 102 s | They were started last. |
| The draw rises to its level. | 102 s | 92 s | 162 s | 176 s, for 99% | Gangs wait for the last feeder, which starts at 100 s. |
| The giant's ranks begin. | 0.4 s, or 1 s if others yield | 2.5 s | 2.9 s | 4.6 s | It was not traced. |
| Its ranks stop after a death. | 5 s | 5.9 s | 6.0 s | 14.8 s | Probably they were on the starved machine, whose nodes lapsed from 301 to 324 s. |
| They begin again. | 14.3 to 15.6 s | 16.4 s | 16.7 s | 36.0 s | The same. |

| request | limit | typical | slowest 1% |
|---|---|---|---|
| The giant is stored. | 5 ms | 125 ms | only one was timed |
| A node's ask | 2 ms | 12 ms | 404 ms |
| The site's status | 2 ms | 34 ms | 907 ms |
| One job is read. | 2 ms | 37 ms | 711 ms |

Over 1% of the scrapes of the leader's metrics failed, and some reads of the coherence. That was not traced.

| | computing | in the kernel | idle | taken by the host | datagrams a second | a thread waited |
|---|---|---|---|---|---|---|
| agents, while the draw rises | 36% | 11% | 42% | 10% | 201,000 sent | 20% |
| allocators, then | 11% | 19% | 54% | 16% | 225,000 read | 24% |
| controllers, then | 6% | 11% | 71% | 13% | 13,000 read | 7% |
| agents, until 90% of the giant has begun | 37% | 12% | 44% | 8% | 249,000 sent | 20% |
| allocators, then | 14% | 20% | 54% | 12% | 318,000 read | 23% |
| agents, in the last cut | 45% | 20% | 26% | 9% | 586,000 sent | 45% |
| allocators, then | 22% | 24% | 42% | 12% | 450,000 read, 698,000 sent | 31% |
| agents, after the cancellations | 35% | 19% | 35% | 11% | 333,000 sent | 35% |
| allocators, then | 18% | 19% | 54% | 9% | 251,000 read | 23% |

To see what the idle machines waited for, I read the giant's stated reason five times a second, which also loaded the controllers. In run 4 it waited for the corridor from its submission until 2.6 s later. After the death it ran on for 5.3 s, waited 9.7 s for the dead node's task to time itself out, and then about 1 s for the corridor. During the rise, all 29 readings of the status named the cap as what held the jobs down, though the draw was over 200 MW under it. So the status does not show that wait.

## The release beside the new code, on one machine

These runs alternated on a quiet machine of 32 cores. The site is `tools/gigawatt -nodes 20736 -live -sealed -lift 90 -apart 25`, under `splay bench --allocators 4 --agents-per-process 864 --start-over 25s --reads`. Only the new code's giant has witnesses.

| | d0e2b04d, three runs | b2a02aff, three runs |
|---|---|---|
| The giant's last rank begins. | 18.5, 16.9 and 18.1 s | 2.2, 2.3 and 2.5 s |
| It restarts after a death. | 14.8, 15.1 and 17.6 s | 15.8, 16.6 and 17.8 s |
| The draw is halfway to its level. | 65 to 71 s | 27 s |
| that level, from 91 MW | 122 to 123 MW | 127 to 128 MW |
| nodes that lapsed at the deaths of the leader and an allocator | none | none |
| the allocators' cores | 1.07 to 1.19 | 0.91 to 1.01 |
| a node's ask, typically | 3.0 ms | 5.2 ms |
| the status, slowest 1% | 131 to 202 ms | 510 ms |
| goodput; slowest job; ballast | 0.69 to 0.71; 0.57 to 0.62; 11.9% | 0.73 to 0.74; 0.59 to 0.60; 11.3% |
| the swing in 5 s, of a limit of 16.6 MW | 39 to 42 MW | 43 to 49 MW |

I added a cut to 80% at second 222, and by mistake that fell inside the controllers' outage, which ends at 225. So these runs do not time a plain cut. They show the open bug of a cut that an outage delays, which passed the grid's limit in all six. The release had not confirmed the cut when the runs ended, 15 s after the outage. The new code confirmed it after 7 to 9 s.

In all three of the new code's runs the giant's attempt then ended, 6 s after the outage, and the release's did not. That may be a regression. One simulated run of 432 nodes and two short live runs, of 5,184 and 20,736, had the same outage and cut on later code, and none showed it. The cause is not traced.

## What stands in the way

| phase | of its limit | the obstacle, and what shows it |
|---|---|---|
| The draw rises. | 1.6 | Gangs that span feeders wait for the last feeder's minute. |
| The giant restarts. | 1.1 to 90% | [The promise that attempts do not overlap](the-giants-restart.md) sets the limit at 14.3 s or more, so 12 s cannot be had. |
| The giant starts. | 3 to 90%, 5 or more to the last | The first rank began after 1.0 to 1.3 s in every run, and the running jobs must fall before the rest can rise. A gang waits for its last rank, so one starved machine holds it. |
| A cut is in force. | 3 to 40 | The grants fitted within 1.2 s in all 12 cuts of runs 2 to 5. The rest is the wait until every card has been seen to obey. While some nodes lapse, the leader lowers and raises every feeder's share: run 4 had 4,241 such recounts, and run 5 had 871 that stuck. The allocators then send three times their calm load, which adds lapses. **That loop is the next thing to mend.** |
| No node is unanswered for 2 s. | missed | Most lapses were on a machine that was itself starved, which a real node's own processor would not be. But run 2 lapsed 852 nodes of a sound machine beside an allocator that had lost 62% of its time, and simulation has not shown that. |
| Nodes for each core of an allocator | 10,000 to 12,600 here, faults included | The same code serves 29,000 to 37,000 calm nodes on one quiet machine. Here the kernel and the tunnels take two thirds of the time. |

My wrong guess was that more machines of agents would take the lab's own stalls out of the runs. With more machines, one of them was the likelier to be starved.
