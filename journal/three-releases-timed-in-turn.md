# Three releases, timed in turn

Are today's figures better than those of earlier releases when both run on the same machine, and does one machine carry 50,000 live nodes? Against 0.1.0 the goodput, the swing and the cost are all better. Against 0.5.0 the goodput is the same, the agents cost less than half as much, and a lease's median round trip is about a millisecond longer. One machine does not carry 50,000 nodes through a giant's start.

Each pair of commits had a fresh virtual machine of 32 cores (AMD EPYC, 128 GiB), with `net.core.rmem_max` at 64 MiB. The two ran in turn, three times each, with no warm-up. Every run is here, in its order. The processes, sockets and disks are real, and **the accelerators are simulated**. The machine's host had other tenants. "Waited" is how long the machine's cores waited for the host's, in all; a run of 132 s has about 4,200 core-seconds.

## `halvard`, live

The site has 2,000 nodes and five controllers. It runs for 130 s, of which the last 70 are measured, and loses its leader for 10 s.

```sh
go build -o splay ./cmd/splay
jq '.duration_s = 130 | .seed = 14207 | .events = [{at_s: 90, do: "kill", target: "leader", for_s: 10}]' scenarios/halvard.json > s.json
./splay bench s.json --out run --agents-per-process 100
```

A referee that shares no code with splay judged every run's records, and it agreed with splay on whether the run kept its promises. A goodput in brackets is of a run that broke one, and so does not count. The cores are those of all controllers and of all agents. The older releases print only a mean, which is multiplied here by the 5 and the 20 processes.

### 0.1.0 (16a11a6) and c058ad8b

Release 0.1.0 records no ballast and does not time a round trip.

| commit | promises broken | most lapsed nodes | goodput | swing | ballast | slowest job | cores: controllers; agents | round trip: p50; p99 | waited |
|---|---|---|---|---|---|---|---|---|---|
| 16a11a6 | **leases, swing** | 2,000 | (0.4240) | 5.10 MW, 3.94 U | | 0.387 | 3.8; 18.9 | | 1,104 s |
| c058ad8b | none | 0 | 0.9770 | 0.74 MW, 0.57 U | 0.00% | 0.923 | 2.3; 3.0 | 5.1; 8.0 ms | 30 s |
| 16a11a6 | none | 0 | 0.9508 | 2.48 MW, 1.91 U | | 0.851 | 4.5; 8.8 | | 14 s |
| c058ad8b | none | 0 | 0.9770 | 0.72 MW, 0.56 U | 0.00% | 0.931 | 2.4; 3.1 | 5.2; 8.2 ms | 20 s |
| 16a11a6 | none | 0 | 0.9514 | 2.19 MW, 1.69 U | | 0.854 | 4.5; 8.9 | | 239 s |
| c058ad8b | none | 0 | 0.9770 | 0.66 MW, 0.51 U | 0.00% | 0.915 | 2.3; 3.0 | 5.1; 8.0 ms | 1 s |

In the first run the simulated sensors stood still for up to 41 s, and the draw passed the grants for 0.5 s.

### 0.5.0 (8071972e) and c058ad8b

| commit | promises broken | most lapsed nodes | goodput | swing | ballast | slowest job | cores: controllers; agents | round trip: p50; p99 | waited |
|---|---|---|---|---|---|---|---|---|---|
| 8071972e | none | 0 | 0.9770 | 0.75 MW, 0.58 U | 0.00% | 0.917 | 2.9; 8.0 | 4.2; 12.6 ms | 326 s |
| c058ad8b | none | 0 | 0.9770 | 0.70 MW, 0.54 U | 0.00% | 0.920 | 2.2; 2.8 | 5.1; 8.0 ms | 23 s |
| 8071972e | none | 0 | 0.9771 | 0.80 MW, 0.62 U | 0.00% | 0.921 | 2.5; 7.2 | 3.9; 6.6 ms | 8 s |
| c058ad8b | **leases, swing** | 42 | (0.9622) | 5.31 MW, 4.10 U | 3.35% | 0.908 | 2.4; 3.5 | 12.1; 110 ms | 1,121 s |
| 8071972e | **leases, swing** | 1,628 | (0.7845) | 9.98 MW, 7.71 U | 2.69% | 0.502 | 2.7; 6.5 | not kept | 1,823 s |
| c058ad8b | none | 0 | 0.9770 | 0.76 MW, 0.59 U | 0.00% | 0.927 | 2.5; 3.2 | 5.2; 8.6 ms | 9 s |

### What the runs show

- Each of the three commits broke promises once. Those are the three runs in which the host took over a quarter of the machine's time. In the run of c058ad8b it took up to 64% of a second, and the first lapse came 3.4 s after the leader's death. Grants and the draw stayed under the cap in all twelve runs. The host was not equally hard on the three, so they do not show which commit bears it best.
- The other runs give 0.1.0 a goodput of 0.951 and the later two 0.977. The swing fell to about a third of 0.1.0's.
- Since 0.5.0 the agents went from 7.2 to 8.0 cores down to 2.8 to 3.2. A hundred agents share a process here, so this is not what an agent costs on a node of its own. The ranges of the controllers' cores and of the swing touch or overlap, and no gain is claimed for them.
- **The median round trip is worse than 0.5.0's**, at 5.1 to 5.2 ms against 3.9 to 4.2 ms. Its cause was not traced.

## 50,000 live nodes on one machine

The targets are 50,000 nodes on one machine, and 40,000 nodes for each core of an allocator. **Both are missed.** The site is sealed and wired, and runs for 75 s with no faults. A giant of 13,107 nodes is submitted at 50 s.

```sh
go run ./tools/gigawatt -nodes 50000 -live -sealed -faults=false -lift 25 -apart 25 > s.json
timeout -k 5 115 ./splay bench s.json --out run --allocators 3 --agents-per-process 1024 --start-over 25s
```

| commit | verdict | most standing; most lapsed | time with lapses | cores: allocators; controllers; agents | replies a second | round trip: p50; p99; p99.9 | the giant's ranks that began | waited |
|---|---|---|---|---|---|---|---|---|
| 5d95604c | none within 115 s | | | | | | | 32 s |
| d3059d77 | none within 115 s | | | | | | | 2 s |
| 5d95604c | **leases broken** | 50,000; 29,188 | 20.2 s | 3.1; 4.6; 19.5 | 204,000 | 30; 159; 863 ms | none | 2 s |
| d3059d77 | **leases broken** | 50,000; 7,813 | 13.2 s | 2.9; 4.4; 19.8 | 170,000 | 13; 274; 363 ms | 6, at 70 s | 1 s |
| 5d95604c | none within 115 s | | | | | | | 1 s |
| d3059d77 | **leases broken** | 50,000; 30,000 | 18.8 s | 2.8; 4.5; 19.3 | 168,000 | 16; 286; 371 ms | 311, from 51 to 74 s | 1 s |

The three runs with no verdict had passed their 75 s, and were ended before they wrote any records. The limit of 115 s was too short. The one of d3059d77 was still asking the controllers what had become of the jobs.

In the other three, all 50,000 nodes stood at once, and the cap held. The most nodes had lapsed between 62 and 67 s, after the giant's submission. The first lapse is known for the fourth run alone, where it came at 54 s. The goodput was 0.34 to 0.35, the slowest job ran at 0.41 to 0.42, and the ballast was 11 to 12%, but these do not count: promises broke, the site was still rising from its floors, and the swing's line was not kept.

The host is not to blame here. The machine itself was nearly full, with about 28 of its 32 cores in use, and the simulated sensors stood still for 9 to 12 s. The runs therefore cannot tell the servers' faults from the lab's. Each allocator used about one core for 16,700 nodes, which is 16,000 to 18,000 nodes a core, and did not keep their leases. The servers took in 167,000 datagrams a second at d3059d77 and 372,000 in the one run of 5d95604c, but the lapses show no clear gain.
