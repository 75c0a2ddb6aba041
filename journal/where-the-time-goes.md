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
| The draw rises to its level. | It rises by 276 MW, and the grid allows 167 MW in a minute, which makes 99 s. It cannot end before the last node has started. |
| A job is stored. | One round trip to the leader, one to a follower and one sync make 5 ms. |
| The giant starts. | Its floors add 60 MW, and the grid allows 100 MW in 5 s, so the grid needs no wait. Three exchanges with each node at 40 µs on 24 loops take 0.16 s, two commits 0.01 s and the cards 0.23 s: 0.4 s. |
| The giant restarts after a death. | The job's span of silence is 10 s, and then it starts: 10.4 s. |
| A node's ask is answered. | One round trip: 2 ms. |

## Before any mend

This is one run of 5d95604c on 52 machines: 22 of 8 cores for agents, 24 of 3 for allocators and 5 of 6 for controllers.

| phase | limit | half done | 90% | the last | why the last were last |
|---|---|---|---|---|---|
| Nodes come to stand. | 102 s | 52 s | 92 s | 116 s | Their feeders were being moved from servers that had stalled. |
| The draw rises to its level. | 102 s | 93 s | 221 s | over 260 s | The corridors rise at 0.4 of the budget. |
| The giant's ranks begin. | 0.4 s | 8.6 s | 10.8 s | 26.3 s | The half waited for the corridors to make room. The tail is probably of feeders that moved meanwhile, of which there were about two a second. |
| It restarts after a death. | 10.4 s | never | never | never | [The leader counted no silence](bugs/one-late-server-held-up-every-restart.md), and after 13 s the site collapsed for the remaining 200 s. |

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
