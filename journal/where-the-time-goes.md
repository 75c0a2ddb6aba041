# Where the time goes at full size

The main job at full size is to bring up 125,000 sealed nodes under 12,011 limits, with 23,315 jobs running, and then to store, place, start and restart a giant of 32,768 nodes. Every agent and server is live, and the accelerators are simulated. Agents are packed 1,024 to a process. [The full site, live](the-full-site-live.md) has the earlier failures.

## The method

```sh
go run ./tools/gigawatt -nodes 125000 -live -sealed -lift 240 -apart 50 > site.json
splay bench site.json --out run --credentials keys --port 7600 --start-over 100s --agents-per-process 1024 --reads \
  --allocators 24 --allocator-machines … --controller-machines … --machines …
```

`splay bench` prints when the giant's ranks began and stopped, and the times of requests. `power.csv` gives the standing nodes and the draw. Each machine's `/proc/stat`, `/proc/diskstats` and `/proc/net/snmp` were read once a second. The machines were virtual, with AMD EPYC processors. Their speeds differ by up to a factor of two, and their traffic goes through tunnels that use their own cores, with a round trip of about 2 ms.

The limits are counted so:

| phase | the least time |
|---|---|
| Nodes come to stand. | The lab starts them evenly over 100 s, and a new agent keeps its forerunner's pledge for 1.84 s. |
| The draw rises to its level. | Its level is taken as its draw when the giant is submitted. It rises by about 280 MW, and the grid allows 167 MW in a minute, which makes 100 s. It cannot end before the last node has started. |
| A job is stored. | One round trip to the leader, one to a follower and one sync make 5 ms. |
| The giant starts. | Its floors add 60 MW, and the grid allows 100 MW in 5 s, so the grid needs no wait. Three exchanges with each node at 40 µs on 24 loops take 0.16 s, two commits 0.01 s and the cards 0.23 s: 0.4 s. |
| The giant restarts after a death. | The job's span of silence is 10 s, and then it starts: 10.4 s. |
| A node's ask is answered. | One round trip: 2 ms. |

## Before any mend

This is one run of 5d95604c on 52 machines: 22 of 8 cores for agents, 24 of 3 for allocators and 5 of 6 for controllers.

| phase | limit | half done | 90% | the last | why the last were last |
|---|---|---|---|---|---|
| Nodes come to stand. | 102 s | 52 s | 92 s | 116 s | Their feeders were being moved from servers that had stalled. |
| The draw rises to its level. | 102 s | 93 s | 221 s | 253 s, for 99% | The corridors rise at 0.4 of the budget. |
| The giant's ranks begin. | 0.4 s | 8.6 s | 10.8 s | 26.3 s | The half waited for the corridors to make room. The tail is probably of feeders that moved meanwhile, of which there were about two a second. |
| It restarts after a death. | 10.4 s | never | never | never | [The leader probably counted no silence](bugs/one-late-server-held-up-every-restart.md), and after 13 s the site collapsed for the remaining 200 s. |

| request | limit | typical | slowest 1% |
|---|---|---|---|
| The giant is stored. | 5 ms | 86 ms | only one was timed |
| A node's ask, the collapse included | 2 ms | 25 ms | 185 ms |
| The site's status, likewise | 2 ms | 564 ms | 916 ms |

These are parts of all the cores of each kind of machine. The kernel's part is mostly sending and receiving, and includes the tunnels. Waits for a disk were under 1% everywhere.

| | computing | in the kernel | idle | taken by the host | datagrams a second |
|---|---|---|---|---|---|
| agents, while nodes come to stand | 22% | 10% | 52% | 16% | 115,000 sent |
| allocators, then | 11% | 18% | 56% | 15% | 184,000 read |
| agents, while the draw rises | 35% | 12% | 41% | 12% | 176,000 sent |
| allocators, then | 15% | 22% | 49% | 14% | 234,000 read |
| controllers, then | 9% | 11% | 72% | 8% | 19,000 read |
| agents, until 90% of the giant has begun | 40% | 14% | 32% | 14% | 235,000 sent |
| allocators, then | 18% | 24% | 46% | 12% | 316,000 read |
| controllers, then | 15% | 12% | 67% | 5% | 32,000 read |
| agents, in the collapse | 38% | 14% | 39% | 9% | 772,000 sent |
| allocators, then | 19% | 29% | 38% | 14% | 507,000 read, 164,000 dropped |

The cap, the swing and the grid's limit held throughout. The leases and the restart did not. Goodput was 0.60, with a swing of 90 MW, 17% of ballast and a slowest job of 0.04.

**The machines mostly waited**, so the first mends are to how they coordinate, and not to what they compute. The servers still used 14.6 cores when calm, where the target is 12.

## After the mends

These mends came between the two tables: [nodes back off and servers' stalls are excused](backing-off.md), [silence is judged by feeder](bugs/one-late-server-held-up-every-restart.md), [a dead node's term counts from its death](where-a-restarts-time-goes.md), [the servers scan less](the-servers-cost-at-full-size.md), and [few shares move](bugs/one-feeders-watts-recounted-the-whole-site.md). This is run 7, of ef83c1bc, with the same command and the same sizes of machine. **It is the best of the runs, and its servers' hosts were the quietest.**

| phase | limit | half done | 90% | the last | why the last were last |
|---|---|---|---|---|---|
| Nodes come to stand. | 102 s | 52 s | 92 s | 102 s | They were started last. |
| The draw rises to its level. | 102 s | 100 s | 221 s | 238 s, for 99% | All waited for the corridors, which rise at 0.4 of the budget. |
| The giant's ranks begin. | 0.4 s | 7.2 s | 7.8 s | 25.6 s | The half waited for the corridors to make room. The tail coincided with about 100 recounts for shares that moved, and was not traced further. |
| Its ranks stop after a death. | 5 s | 7.9 s | 8.3 s | 8.9 s | The leader waits out half of the span, and a standing node is missed a heartbeat later. |
| They begin again. | 10.4 s | 11.9 s | 12.2 s | 13.3 s | Ranks are told over about one heartbeat. The last second was not traced. |

| request, the faults included | limit | typical | slowest 1% |
|---|---|---|---|
| The giant is stored. | 5 ms | 164 ms | only one was timed, and the other runs gave 67 to 669 ms |
| A node's ask | 2 ms | 5.8 ms | 53 ms |
| The site's status | 2 ms | 20 ms | 285 ms |
| One job is read. | 2 ms | 18 ms | 248 ms |

| | computing | in the kernel | idle | taken by the host | datagrams a second |
|---|---|---|---|---|---|
| agents, while nodes come to stand | 18% | 9% | 61% | 12% | 106,000 sent |
| allocators, then | 9% | 17% | 68% | 7% | 178,000 read |
| agents, while the draw rises | 29% | 11% | 51% | 9% | 168,000 sent |
| allocators, then | 11% | 20% | 65% | 4% | 228,000 read |
| controllers, then | 5% | 9% | 82% | 3% | 18,000 read |
| agents, until 90% of the giant has begun | 34% | 12% | 45% | 9% | 201,000 sent |
| allocators, then | 15% | 22% | 59% | 3% | 294,000 read |
| controllers, then | 11% | 11% | 73% | 3% | 23,000 read |
| agents, until 90% has begun again | 34% | 12% | 39% | 15% | 164,000 sent |
| allocators, then | 13% | 22% | 61% | 4% | 266,000 read |
| controllers, then | 12% | 11% | 71% | 5% | 23,000 read |

No disk was busy for over 8% of any phase, and no datagram was dropped in them. The windows are placed to within a few seconds. What the idle machines waited for is read from the protocol and the records, and was not sampled.

## Every run

Each is of 125,000 nodes. Runs 2 to 4 had `-lift 110` and `--start-over 60s`. "Kills" are the leader, an allocator, and then three controllers for 10 s. "Power" is a loss of power for 5 s on the leader's machine, and later on an allocator's. Cores are those of all the servers, from the giant's submission on. The cap, the swing and the grid's limit held in every run, and **the promise of leases broke in every run**, by nodes that were unanswered for over 2 s.

| run | commit | allocators; faults after the death | cores | the giant starts; restarts | unexplained lapses last | goodput; slowest job; swing; ballast | what else happened |
|---|---|---|---|---|---|---|---|
| 1 | 5d95604c | 24; kills | 22.3 | 26.3 s; never | 244 s | 0.60; 0.04; 90 MW; 17% | It collapsed. |
| 2 | 48aa8975 | 16; no fault at all | 12.4 | 18.5 s | 12 s | 0.59; 0.46; 78 MW; 13% | It was made for the profiles. |
| 3 | 7ae15fd7 | 16; kills | 15.0 | 8.4 s; 24.7 s | 23 s | 0.73; 0.52; 106 MW; 12% | The allocator's death restarted the giant. |
| 4 | 85695b83 | 12; power | 12.8 | 13.4 s; 27.8 s | 117 s | 0.68; 0.48; 97 MW; 13% | Hosts took up to 56% of an allocator, and up to 23,000 nodes lapsed at once. It did not collapse. |
| 5 | c058ad8b | 24; kills | 19.0 | 11.6 s; 14.8 s | 40 s | 0.80; 0.59; 88 MW; 11% | 13,400 recounts, and two needless restarts of the giant. |
| 6 | a5d5f006 | 24; power, and a pause of 0.6 s for a machine of agents | 15.8 | 15.6 s; 13.5 s | 160 s | 0.69; 0.47; 91 MW; 14% | Hosts took up to 60% of an allocator for minutes. The giant was restarted needlessly 13 s after the allocator's loss. |
| 7 | ef83c1bc | 24; kills | 10.3 | 25.6 s; 13.3 s | 5.3 s | 0.81; 0.55; 92 MW; 10% | The allocator's death left 1,822 nodes unanswered for over 2 s. |

The same servers' cores differ by half between runs 6 and 7, so the hosts move that figure more than the savings did. No run shows what one mend gains by itself, and the linked entries have those figures from smaller trials. Packed agents are no witnesses, so the leader has only its own hearing to go by. On a real site the witnesses should prevent those needless restarts, which has not been run at this size.

## What stands in the way

| phase | of its limit | the obstacle, and what shows it |
|---|---|---|
| Nodes come to stand. | 1.0 | None. |
| The giant restarts. | 1.3 | The job's span of silence is 10 of the 13 s. |
| The draw rises. | 2.3 | A corridor at rest is as wide as 0.6 of the minute's budget, and only the rest can move it. The rise took 221 or 222 s to 90% in runs 1, 5, 6 and 7, whatever the servers did. A narrower corridor would burn more. |
| The giant starts. | 20 to 90%, 64 to the last | The corridors are as wide as the limit for 5 s, so they must narrow and let that window pass. Every run took 7.6 to 10.8 s to 90%, with the machines half idle. The tail was 0.8 to 18 s. |
| A node's ask | 2.9, and 26 for the slowest 1% | A datagram waited 2 ms in the server at the median, and 12 ms at the 99th percentile. The rest of the tail is in the tunnels and the packed agents. |
| Nodes for each core of an allocator | 15,000, of a target of 40,000 | [System calls and decoding alone](the-servers-cost-at-full-size.md) take nine tenths of what the target allows. A shorter heartbeat, or one for each rack, would be needed. |
| No node unanswered for 2 s | missed | A stalled server cannot be told from a dead one, and [moving its feeders at once](backing-off.md) is what collapsed the site. |

My wrong guess was that the servers' cores were the bottleneck. They were idle for half of every phase, and each failure was a loop in how the leader answered a late server.
