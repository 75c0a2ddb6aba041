# Figures of earlier commits

**The problem.** The results pages held figures of over a dozen commits, and many named none. So they were measured again at 5d95604c, the simulations on a seed that no tuning had seen (9203). This entry says what moved, and keeps each figure that left the manual. Where a figure was simply replaced, the old one is in `docs/results` at 5d95604c.

## What moved

No simulated scenario broke a promise under splay with a power floor in hardware. The density figures moved by at most 10 accelerators per MW, and the replays of the trace not at all.

| figure | before | at 5d95604c | cause |
|---|---|---|---|
| `twins-locked`: ballast | 0.42% | 1.07%, and 1.06% on the old seed | Commit f0f77e33, which keeps the fill until jobs in step have started. Its parent burns 0.42%. |
| `many-small`: swing after allowances | 1.41 U | 2.84 U, and 2.88 on the old seed | The same commit. The minute of the cut swings by 1.65 MW at its parent, and 1.86 MW at it. |
| `two-giants-rough-store`: goodput | 0.946 | 0.934 | The seed. It still scores 0.946 on seed 1. |
| A sharing filler on `dominant`: goodput; ballast; swing | 0.825; 14%; 1.35 MW | 0.761; 21%; 0.91 MW | Not traced. The old figures were of 0.5.0. |
| A rated site's time over its cap | "about half" | 0.1% on `rough-surge` | Not traced. |
| Lapses at 150% of the servers' capacity | 835, in one run | 8,168, and 3,032 on a quieter machine | No regression was found. In two pairs of runs on one machine, 0.5.0 had 5,536 and 25, and two commits after 0.6.0 had 3,840 and 0. [One version has given from 0 to 6,328](overload.md), since the tool finds the capacity only roughly, and one bout can lapse every node. |
| The longest steady turn, on 125,000 nodes; on 250,000 | 21 ms; 7 ms | 64 to 83 ms; 98 to 121 ms | The code, though no commit was found. Side by side on three cores of a quieter machine, the smaller site took 15, 16 and 30 ms under 0.5.0, and 50, 48 and 39 ms at 5d95604c. |
| A controller's memory at 125,000 nodes | 3.7 GB | 4.6 GB | Not traced. Each is of one run. |
| Elections while two controllers catch up on a month of history | none | 12 | Not traced. Each is of one run. |
| Generated sites: mean ballast | 0.20% | 0.39% | Not traced. There were 96 sites, from seed 970001, where there had been 1,000. |
| Submissions a second | 6,900 to 10,700 | 5,400 to 6,400 | These had 8 cores, and the old ones 32. |
| Placing a gang of 16,384 nodes and taking its claims | 0.15 s | 0.31 s | Not traced. This was one run on two cores. |

The timings had cores of their own on a machine of 32, whose load average was 40 to 110. A compiler also shared those cores during the later ones, which include the month of history. So a timing that has doubled is a reason to look, and no proof. `halvard` took 395 s of processor time there beside seven other simulations, which cannot be set beside the idle figure below.

I first took the swing of `many-small` for the new seed's doing, and the old seed showed that it was not. The commit was a fix of the swing after a stall, and it left that site 4% under its limit.

The referee disagreed with splay's verdict on one of splay's runs. It found ballast on `two-kinds`, whose first kind of accelerator takes none, because it does not read a scenario's other kinds.

My first runs of `averaged` for the density page had no node meters, and scored 0.88 where 0.95 was expected. The page had called it a loop on the feed's meter, but it finds the unused base only from the nodes' meters.

## Figures that left the manual

The text is as it was published. "Recorded at" names the commit that first published a figure, whose measurement is of that commit or one shortly before.

### 2,000 live nodes

This needs nine machines.

This is `scenarios/halvard.json` cut to 130 s, with the leader killed at 95 s. Every agent and guard was its own process, on 8 machines, and five controllers shared one more.

```sh
splay bench site.json --out run --credentials keys --controller-machines $C --machines $A
```

In three runs at commit d5bd7fd, the goodput was 0.9772 to 0.9773, where `splay sim` gives 0.9777. The swing was at most 0.77 MW, and the ballast under 0.01%. In one run **two nodes lost their leases** in the first 6 s, while their machines stood still for 167 and 372 ms. An agent and its guard, with 20 accelerators, took 1.2% of a core and at most 35 MB.

### 50,000 and 125,000 live nodes

The manual keeps a short form of this, since no later run is as large.

These sites have 8 accelerators to a node, and 560 agents share each process. The smaller runs 30,000 jobs and queues 100,000, and the larger runs 75,000 and queues 250,000. In the five minutes that are measured, the leader's machine and then an allocator's lose power for 15 s, and the cap is cut by a tenth for the last minute.

```sh
go run ./tools/site -controllers 5 -cut 300 > site.json    # for the larger, add -nodes 125000 -feeders 160 -queued 250000 -over 100
splay bench site.json --out run --credentials keys --controller-machines $C --machines $A \
  --allocators 16 --allocator-machines $L --agents-per-process 560 --clients 64 --reads
```

| | 50,000 nodes, three runs at 9fd1c08 | 125,000 nodes, one run at d5bd7fd |
|---|---|---|
| allocators; machines of agents | 16; 34 | 40; 85 |
| promises broken | none | **leases** |
| most nodes without a lease at once | none | **1,396** |
| goodput, with the minute of the cut | 0.9717, 0.9721, 0.9721 | 0.9710, and 0.9756 before the cut |
| swing | 1.4, 1.6, 1.6 U | 2.1 U |
| ballast | 0.07% | 0.11% |
| a lease's round trip, p99.9 (the target is 20 ms) | **63, 39, 34 ms** | **110 ms** |
| a page of 1,000 grants, p99 (the target is 200 ms) | **218, 202, 204 ms** | **214 ms** |
| the busiest machine of allocators; of agents | 40%; 50% | 40%; 55% |
| machines whose hosts took over a fifth of some second | 21 to 25 of 55 | 56 of 130 |

At 125,000 nodes, all but 47 of the 11,223 lapses were on two machines of agents, in seconds when their hosts took 56 to 70% of their time. Each of those machines ran 1,470 agents, which then could not ask in time. The other 47 were not traced. In simulation, `halvard-10x` has the smaller site's nodes and running jobs with no queue and no faults, and scores 0.9764 with a swing of 1.6 U.

![The servers take 1.3 cores for each 1,000 nodes at 2,000 nodes, and 0.25 at 50,000 and 125,000](../docs/img/node-cost.svg)

### What leases cost

The first table was measured again, but not beside 064e19d. The last paragraph was recorded at e3e97e9d, before nodes could stand.

`tools/leasecost` ran the two programs in turn, three times each, on 10 cores of a busy AMD EPYC machine. One allocator had two of those cores, and served 1,600 nodes at 14,000 requests a second on loopback.

| | ace3d9fd | 064e19d | target |
|---|---|---|---|
| a request's processor time, where an echo takes 10.0 to 10.5 µs | 21 to 25 µs | 20 µs | |
| that as a multiple of the echo's | **2.0 to 2.4** | 1.9 to 2.0 | 1.6 |
| time in the server, p99.9, beside four busy processes | 3.8 to 4.0 ms | not exported | 5 ms |
| a round trip, p99.9, beside them | 6.5 to 7.0 ms | 9 to 18 ms | |
| an agent and its guard, with 8 accelerators, as a part of a core | **1.5 to 1.8%** | 1.6 to 1.8% | half of 064e19d's |

On the sealed and wired site [below](../docs/results/scale.md#a-gigawatt-site), a node asks 10 times a second. An allocator's core serves **3,500 to 4,100** such nodes, where the target is 40,000, and its p99.9 was 3.8 to 4.3 ms. Those are three runs of `go run ./tools/gigawatt -nodes 864 -live -faults=false -apart 20`, with one controller and `--allocators 1 --agents-per-process 432`, on four cores of a busy machine. In one run, 2,592 nodes kept their leases on those cores, with a p99.9 of **60 ms**.

### An ordinary network

These are of the two commits in the table.

This is `go run ./tools/site -nodes 3200 -feeders 40 -controllers 3 -queued 0 -seconds 70 -settle 20 -kill 40`, run with `--allocators 4 --agents-per-process 100` on 8 cores of one busy machine. Its loopback had an MTU of 1,500, and nftables dropped every IP fragment and 1% of all packets. The two programs ran in turn, three times each.

| program | nodes that lost a lease | UDP packets of 1,400 bytes or more |
|---|---|---|
| c5351129 | none | none of 6 million in a run |
| 064e19d | its allocators never became ready | sent as 58,000 fragments in a run |

### A gigawatt site

The second table was recorded at 59f2bb2d, and the giant on whole feeders at 5ea26986. In the runs with faults the giant's nodes came back after a second, so they cannot be set beside today's.

`go run ./tools/gigawatt` prints a site of 125,000 nodes with 4 rough accelerators each, under 12,011 limits on five levels. One job has 131,072 accelerators, beside 23,309 others. The grid allows a swing of a sixth of the cap in a minute, and a tenth in 5 s. The giant loses a node for good, and [does not start again](measuring-failures.md). The site then loses its leader, an allocator, and its majority for 10 s. In the runs below that have faults, twelve nodes lost power for one second in place of that first fault. These runs are simulated, and each was made once.

| | 125,000 nodes, `-apart 10`, the product of fa28a8c2 | 12,500 nodes, `-apart 20 -loss 0.01`, at c5351129 |
|---|---|---|
| `--allocators` | 40 | 5 |
| promises broken | none | none |
| leases lost with the leader, or with the allocator | none | none |
| swing, faults included, as a part of the cap: in a minute; in 5 s | 7.3%; 5.9% | 9.2%; 6.2% |
| the giant's wait to start; to start again | 8 s; **43 s** | 18 s; **32 s** |
| goodput; slowest job; ballast | **0.59**; 0.50; 16% | **0.62**; 0.46; 16% |

Both runs lie wholly within the first ramp, and came before [three mends](a-gigawatt-site.md#why-the-giant-waited) of the corridor. The larger run took 62 minutes and 15 GB for 85 s. Another of 30 s, with messages in parts and 1% loss, lost its leader and an allocator, and no lease. The full site has not been simulated since those mends.

These runs have the mends, and two of the site's 145 feeders: `-nodes 1728`, with `--allocators 5`. The live ones had 10 cores of a busy machine, whose loopback had an MTU of 1,500 and dropped every fragment and 1% of all packets. The simulated ones with faults lost as many. No promise broke under splay.

| | goodput | slowest job | ballast | swing, as a part of the cap |
|---|---|---|---|---|
| the faults in the first ramp (`-apart 15`): two live runs | 0.739, 0.744 | 0.62, 0.56 | 12%, 13% | 9.0%, 9.7% |
| the same, simulated | 0.755 | 0.56 | 12% | 11.1% |
| the faults after it (`-ramp 140 -apart 15`): one live run | 0.861 | 0.78 | 10.3% | 6.4% |
| the same, simulated | 0.862 | 0.78 | 10.3% | 6.6% |
| no faults (`-faults=false -ramp 195 -apart 105`), simulated | 0.869 | 0.85 | 10.1% | 5.9% |
| the same under an equal cap (`--policy static`) | 0.869 | 0.89 | none | **18.9%**, which breaks both limits |

The jobs ask for 96% of the accelerators. A job's speed counts from its start, so the slowest job's always includes the giant's first ramp.

### A giant on whole feeders

`-drained` leaves the giant whole feeders, which then [borrow the others' room](../docs/concepts/corridor.md#lent-room). In one simulated run of this site it started after 12.2 s, where release 0.5.0 took 61 s on 864 nodes. The goodput was 0.80, the slowest job ran at 0.71, the ballast was 9%, and the swing was 0.56 of the budget. On [a smaller site](lent-room.md#what-each-gains) whose only allocator died meanwhile, it took 13.9 s. The target is 15 s.

```sh
go run ./tools/gigawatt -nodes 288 -feeders 8 -drained -faults=false -apart 105 > site.json
splay sim site.json --allocators 3 --out run
```

A large live site takes longer than 20 s to rise from its floors. Give it more with `-lift`, or it is sealed there. For the largest, `-sealed -lift 240` seals it from the start, and `splay bench --start-over 100s` starts its agents a feeder at a time.

### The full site's state on one machine

These were recorded at 54f0d370 or before. Only the sealed site was run again, once.

| | sealed and wired, two runs | neither, one run |
|---|---|---|
| lapses | none | none |
| elections: at the start, the kill and the restart | 3 | 3 |
| live nodes with an allocation, at 15 s and at the end | all | all |
| the live gang's wait to start | 8 s, 9 s | 55 s |
| the enrolment; the rack's declaration | 1.4 s; 2.7 s | 1.3 s; 2.7 s |
| a lease's round trip, p99.9 | 37, 47 ms | 10 ms |
| the most memory of a controller; of an allocator | 1.3 GB; 0.46 GB | 0.95 GB; 0.37 GB |

When all the servers had one core between them for 35 s, leases lapsed and leaders came and went. Every lease was back within 3 s of its end, and the gang started within 8 s. When the agents of a site of two such feeders were starved instead, the draw stood still until a minute afterwards, which is the longest window of its limits.

**This cannot show that 125,000 live agents keep their leases.** The servers had 11,000 requests a second, where the whole site would send 1.7 million. The other nodes sent no telemetry, started no task and ended none, and no network lay between the processes. The allocators count those nodes as silent, so the live nodes' goodput and the plain site's wait say little.

### Smaller timings

These were last published at 5d95604c, and name no commit of their own.

With `-dense -nodes 40`, each node runs 64 jobs, and those 40 need two fifths of a core. In one run every lease was back within 1 s of each fault, and the load of 150% cost 2 lapses.

At [the full site's state](../docs/results/scale.md#the-full-sites-state-on-one-machine), `tools/fullsite -submissions -allocators 2` took **1,550 and 2,360** a second in two runs, where the target is 5,000. Three controllers, the allocators, the agents and the clients shared four cores of a busy Intel machine.

`go test ./internal/cluster/controller -run '^$' -bench AWideGang` runs three controllers in one process, with simulated nodes and no sockets. On a shared AMD EPYC machine, placing a gang of 16,384 nodes and taking all of its claims cost each controller 0.15 s. That leaves out TLS and HTTP. Each node makes at least two calls, and a gang that waits for a node makes up to 8,000 a second. Half of those wait for the release, after which the ranks of 32,768 nodes ask over 1.6 s.

The events take 54 MiB of that site's snapshot of 106 MiB. With `go test ./internal/cluster/state -run '^$' -bench FloodsOfEvents`, a full 128 MiB adds 0.36 s to writing a snapshot, away from the state's loop, and 0.06 s to reading one. A job's event costs the loop 0.8 µs, and recording that 125,000 nodes fell silent and came back costs it 25 ms.

`splay sim scenarios/halvard.json --workers 1 --out run` simulates 2,000 nodes for 360 s. In three runs on an idle AMD EPYC machine it took 221 to 241 s of processor time, where release c5e4e74 took 270 to 283 s. That is 0.82 of the time, and misses the target of 0.6.

These times are from `go test -run - -bench 'Turnover|Giant' ./internal/cluster/admit`, on a busy 32-core AMD EPYC machine.

| what | time |
|---|---|
| one job's submission, placement and end, with 100,000 queued on 50,000 nodes with no wiring | 96 to 153 µs, where 064e19d takes 180 to 263 |
| the same on 126,000 nodes in 7,000 racks: packed, with requests, and in segments | 160, 212 and 313 µs |
| placing a job of 131,072 accelerators there | 111 to 128 ms |
| keeping room for it, once a second | 11 to 28 ms |

### Images and sessions

These were recorded at c06fc8e3.

These are real processes on three shared cores, with simulated accelerators and a registry on loopback. splay's times run from `splay submit --image` until the command has written a file. Podman's run from `podman run`, and so have no scheduler in them. [The journal](images.md#figures) has every run.

| start | splay | Podman 4.3.1 |
|---|---|---|
| no image | 136 ms | |
| busybox, cached | 230 ms | 120 ms |
| PyTorch, 1.7 GiB, cached | 258 to 317 ms | 110 to 117 ms |
| the same, cold | 19 and 22 s, and 107 s beside a compiler | 33 to 39 s |

`splay exec JOB -- true` took 59 ms, and a keystroke's echo 1.3 ms. Eight sessions that [flooded one node](sessions.md#what-it-costs-the-leases) took 9% of a processor from its agent, and no lease lapsed.

### The dashboard

These were last published at 5d95604c.

`go test ./test/e2e -run - -bench TheDashboard -benchtime 1x -timeout 30m` gives three real controllers 50,000 nodes in 3,122 racks, and a made-up month of history. **Only 64 of the nodes are live.** Each page is loaded three times in Chromium, and timed from its link to its first drawing with data. The browser, the controllers and the agents shared 3 cores of a busy AMD EPYC machine.

| page | time |
|---|---|
| the site | 0.8 to 1.8 s |
| the list of nodes, with or without filters | 0.4 to 0.7 s |
| a node | 0.5 to 0.7 s |
| the history, for 10 minutes to 30 days | 0.4 to 0.7 s |

No lease lapsed. At the 99th percentile a lease's round trip took 13 ms at rest, 18 ms while 16 clients searched all the nodes without a pause, and 47 ms while the browser loaded pages on the same cores.

### What packing cost

These are of 440cdb9d.

Packing costs goodput only where one job fills much of a feeder, since no other job there offsets its swing. In this simulated site, each of 12 racks is a feeder: `splay sim scenarios/racks.json --out run --seed N`, for N of 11 to 13, with that file and the program as they were at 440cdb9d. The simulator has no network, so it shows none of what packing gains.

| placement | goodput | slowest job | swing | ballast |
|---|---|---|---|---|
| spread, as before packing | 0.958 to 0.965 | 0.93 to 0.94 | 1.0 to 1.2 U | 0.0% |
| packed | 0.942 to 0.946 | 0.88 to 0.90 | 0.9 to 1.0 U | 2.6 to 3.1% |

With eight racks on a feeder, it cost [from nothing to one point](packing-into-racks.md#what-it-costs).

### A thousand jobs in Slurm

These were recorded at cd0a78ba.

These are real Slurms on one machine, with 40 simulated accelerators of which the cap powers 34. Each job takes one accelerator. The swing budget is 1 MW, so that the cap holds the jobs back before the ramp does. Each figure is from one run, and neither swing nor ballast was measured.

| test | result |
|---|---|
| `TestSlurmsThousandJobsStartInOrderWithinTheCap`, on Slurm 26.05 | At most 34 jobs ran at once, and none started more than 0.32 s before an earlier one. |
| `TestSlurmsThousandJobsAreAsFastAsInSplaysQueue -thousand-twins 10s`, on Slurm 22.05 | Goodput was 0.7496 under Slurm and 0.7504 in splay's queue. The jobs took 322 s and 313 s. |

`test/e2e/slurm_test.go` says how to run them.

### Named limits, live

These were recorded at bc8fa44c.

The live runs are of `splay bench` on seed 1 and an earlier build, with simulated accelerators. They had 500 nodes on four cores, with `--agents-per-process 50`. The same site with no wiring scores 0.978.

| scenario | goodput | slowest job | swing | ballast |
|---|---|---|---|---|
| `scenarios/racks.json`, simulated | 0.975 | 0.93 | 1.41 U | 0.00% |
| live | 0.975 | 0.93 | 1.50 U | 0 |
| `scenarios/four-makes-three.json`, simulated | 0.947, and 0.977 while all is sound | 0.91 | 3.9 MW at the loss | 0.25% |
| live | 0.947, and 0.977 while all is sound | 0.92 | 4.3 MW at the loss | 0.25% |

At the loss, the other sources carried up to 1.24 times their limit, where their overload is 1.4 times.

### Generated sites

The table is of 11724a18, and the last paragraph was recorded at aa8880c8.

These are sites drawn at random, one seed each, with ideal and rough accelerators, ratings, sweeps in step, checkpoints and stalls. None was used in tuning. The generator is not part of this project.

| of 1,000 such sites | splay | target |
|---|---|---|
| sites that broke the swing promise, by a referee that shares no code with splay | **1**, at 3.03 U | none |
| the same by splay's own verdict | **2** | none |
| sites that broke any other promise | none | none |
| ballast: median, mean | 0.05%, **0.204%** | a mean of 0.2% |
| gain in goodput over a static cap: median, mean | 0.003, 0.005 | |
| sites over 0.01 under a static cap that kept its promises | **20** | none |
| sites with a job that is over 0.05 slower than under such a cap | **27** | 3 |

A static cap broke a promise on 196 of them. [Where it wins](where-a-static-cap-wins.md), a large batch of jobs has usually been submitted at once. A static cap starts them in one step, and splay raises the draw within the swing budget.

These figures are of earlier builds. Of 100 tiny sites, 12 broke the swing promise. Of 100 small sites where a controller fails during a stall, 2 or 3 break the swing promise.

### Plans from logs

These were recorded at 603c848a.

The plan of `rough` from five minutes of the logs of 200 nodes took 504 s of processor time, and 77 s on 8 busy cores.

The figures are splay's with no rating, and a range's width is in brackets. These five sites were not used to tune the range, but for the figures marked †.

| site | true | from its scenario | from logs alone | their guess | with trials | an equal cap: true | with trials |
|---|---|---|---|---|---|---|---|
| Random jobs on ideal cards | 1,152 | 1,152 | 912 to 1,688 (85%) | 1,120 | 1,080 to 1,200 † (11%) | 1,072 | 1,048 to 1,088 |
| Random jobs on rough cards | 624 | 608 | 464 to 672 (45%) | 544 | 560 to 640 (14%) | 608 | 544 to 624 |
| Another such, with random curves | 752 | 736 | 592 to 896 (51%) | 704 | 704 to 800 (14%) | 704 | 672 to 752 |
| `density/dense-mixed` | 976 | 968 | 864 to 1,176 (36%) | 984 | 920 to 1,016 † (10%) | 864 | 832 to 888 |
| `uneven/related-sweeps`, with random curves | 1,100 | 1,080 | 700 to 1,440 † (106%) | 920 | 920 to 1,140 † (24%) | 880 | 860 to 900 |

- **From logs alone every range holds the true figure, but none is within 10%.** Nearly all of the width is the jobs' speed curves, [which such logs do not show](planning.md#what-makes-the-width). The guess was up to 16% off.
- **With trials, the last site's range first ended at 1,080, and so missed.** The mend of that moved the four figures marked †.
- Every range for an equal cap holds its true figure, with trials and without.
- The ranges for a tuned limit hold the plan from the scenario. On `dense-mixed` that took a mend too, since its nodes draw less than their stated base.
- The ranges for a rating, and plans from a pilot, have not been judged. Logs at 30 s were judged on five other sites, where the ranges held and were 18 to 159% wide.
- Logs of a random tenth of `rough`'s nodes hide the sizes of its jobs, and gave only half of splay's swing.

For each site, `splay sim` at the full size found the cap at which the jobs keep 95% of their speed from 240 s to 480 s, with no events, rating, node meters or caps on feeders. So the true figure for that cap is the site's own accelerators. That of an equal cap was found likewise, and is in whole nodes.

The two named scenarios were cut to about 1,000 accelerators. With random curves, each group has the speed 1 − (1 − x)ⁿ on a part x of its watts, with n drawn from 1.2 to 4.

The logs are of every node, for five minutes at 100 ms. The trials were the two that the plan suggested. The plan was told the cap and the hardware that an operator would state:

```sh
go run ./tools/sitelogs -for 5m site.json free
go run ./tools/sitelogs -limit 1472 -from 310s -for 5m site.json first
go run ./tools/sitelogs -limit 1346 -from 610s -for 5m site.json second
splay plan free/*.csv --trial 1472W='first/*.csv' --trial 1346W='second/*.csv' --surge none --sample 1024 \
  --cap 1281225 --base 0 --peak 2000 --floor 600 --overshoot 0% --actuation 50ms
```

### The gain of `reactive`

This was recorded at 581b4101.

A gain of a half is the best with fresh telemetry. With a gain of a tenth, `twins-lag` swings by only about 4 MW.

### A brief excursion in the history

This was recorded at a6284eca.

An excursion of 0.15 s, from resetting the limits only once, was found too, and read 7% low.
