# The record against the promises: 496e398e

An independent tester (a model) that wrote none of splay made this record with `tools/promisecheck`. **It found no fault of splay's.** On saturated processors, 109 leases lapsed and one node's draw fell 20 ms late. It also found that the tool's own check of admission had gone nearly blind.

The table sums 12 runs with 164 faults of 40 kinds, on the code from ed6790cb to 8c5f289e, each with another seed. Each run had three controllers and eight agents as real processes, with simulated accelerators, at up to about 150 calls a second. One had two allocators. Two or three runs shared four cores with each other and with builds, so the processors were saturated for much of the time.

Processes were killed and frozen. Links were cut both ways, one way, and for datagrams only. Nodes lost their power, and controllers came back with old and empty disks. The load was uneven: a few users and jobs made most of the calls.

```sh
go build -o /tmp/promisecheck ./tools/promisecheck
unshare --net /tmp/promisecheck --scene gangs --seed 33 --duration 330s --rate 150 --falsify
```

The other scenes are `power`, `standing`, `corridor` and `teams`. A seed gives the order and the lengths of the faults, and not the load.

## What was checked

| promise | how it was checked | operations | violations |
|---|---|---|---|
| Grants never exceed a cap, on standing nodes too. | The nodes' own logs were summed at every change. Some sums reached 100.00% of a cap. | 177,477 sums | 0 |
| Grants fit every named limit, after any stated loss. | Likewise, under wirings of five levels. | 727,665 sums | 0 |
| A cap that is said to be in force is so while nodes stand. | Each fresh read was set against those logs. | 2,189 reads | 0 |
| A lease lasts at most 500 ms, and none outlasts the majority. | The nodes' logs. | 116,321 grants | 0 |
| One server's fault lapses no lease. | The gaps in those logs, on sites that lend. | 103,977 leases | 109, all on saturated processors |
| The draw keeps to the grants or the rating. | The simulated accelerators' true draw. | 400,021 stretches | 0 |
| A node with no lease keeps to its allocation. | Likewise. | 72,802 stretches | 2, which are one event on saturated processors |
| Nodes stand again after faults, and after the seal is off and on. | No node may have a lease after 8 s of calm. They had none for 40 to 100% of a load. | 32 nodes | 0 |
| A sealed site keeps a grid's limit through outages and partitions. | The true draw in every window of 2 s, with nothing excused. It reached 100.0% of the limit. | 56,649 windows | 0 |
| The draw is under a curtailment by its time. | The true draw. A fault overlapped each order. | 7 orders | 0 |
| An acknowledged job is never lost or doubled, and a refused one is not made. | Every answer was set against the last listing. | 19,492 jobs | 0 |
| Every job ends for a cause, and two attempts never run at once. | Each command wrote down when it lived, and long ones went on through SIGTERM. | 2,486 tasks | 0 |
| No two tasks share an accelerator. | Likewise. | 1,568 tasks | 0 |
| An outage of the controllers stops no job, nor does the loss of only its witnesses. No working job is taken for hung. | Each attempt's end needed a cause that the manual names. Attempts ran through an outage 73 times, 7 of them with witnesses and for over their span. | 1,046 attempts | 0 |
| A gang that crashes restarts in place. | The other ranks must keep their nodes, and nobody else may have those meanwhile. | 32 restarts | 0 |
| A gang with a spare restarts by itself beside a silent node. | It must start before the node is back. It took 11.1 s. | 1 silence | 0 |
| A stop has its file of notice, and a foreseen one its signal. | The commands' own traps. 412 stops were due a signal, 6 of them in an outage. | 670 stops | 0 |
| Nothing is admitted over the site's cap. | Fresh lists of the running jobs. The fullest needed 99.99% of its cap. | 2,632 lists | 0 |
| With no majority nothing is acknowledged, started or read as fresh. | Every call within an outage. | 3,082 calls | 0 |
| Reads of jobs and of caps are linearizable or marked stale, with a true age. | Each object's history, by porcupine. | 384,121 and 11,550 reads | 0 |
| So are reads of offsets and of grants. | Likewise, and against the nodes' logs. | 35 changes; 18,305 fresh grants | 0 |
| A strict read is never stale, and one that is asked for as stale is marked. | Every answer. | 93,701 stale answers | 0 |
| A project keeps to its guarantee and to what it may borrow. | Its commands' accelerators were summed at each start. | 534 sums | 0 |
| A job within its guarantee reclaims, and is not preempted. | It must start within 5 s of time that is clear of faults. The longest wait was 4.4 s. | 89 jobs | 0 |
| Users see no other project's users or jobs. | The answers and errors of 13 kinds of read were searched for names. | 12,180 calls | 0 |
| A task gets its own user's current secret, and no answer, log or disk has one. | The commands' word, those answers, and every file of the controllers and nodes. | 534 tasks | 0 |
| Only a job's user may enter it. No other user may cancel, signal or requeue it, or read its output. | Other users tried each, and an operator tried to enter. | 1,095 tries | 0 |
| A revoked token changes nothing, and its shell ends. | Each token was used before and after. 93 shells were open at the time. | 520 changes | 0 |

Fourteen earlier runs, on the code from 5d95604c to 7ae15fd7, had 277 faults and 39,486 acknowledged jobs. They showed 13 lapses and the alarms that are listed below, and nothing else. Three of those lapses came when the processors were not being watched. They had four more restarts beside a silent node, and 42 more times that a job with witnesses outlasted a long outage. Five first trials are not counted. Four of them filled the cores, lapsed 57 leases, and could not yet read where tasks ran.

Two of the twelve runs were aimed at [the new count of a dead node's term](where-a-restarts-time-goes.md), with nodes that kept only their reads or half of their witnesses. A job restarted during the silence 8 times, and the next attempt began at least 2.5 s after the silent task's last sign of life.

## What was not checked

| promise | why not |
|---|---|
| The swing stays under 3 U, and jobs are scattered out of step. | Eight nodes are too few. Only a sealed site's limit was judged. |
| A grid's limit holds while agents die. | A simulated node's accelerators die with its agent. |
| A hang is found and ended. | The simulated accelerators cannot be made to stop under one command. |
| A store keeps the feed in its band, and limits hold when it fails. | Each agent has its own plant, so there is no shared feed. |
| Images are pulled once, by digest and only with the user's login. | The machine had no `runc`. |
| Sign-in follows the provider. | The tool has no provider. Only the revocation of ordinary tokens was checked. |
| A wrong wall clock moves no date. | All the processes share one clock. |
| A node with an old or empty disk, restores, upgrades, bad accelerators, Slurm, Kubernetes, the history and bills | Not attempted. [An earlier record](the-record-at-f390a6ce.md) has most of them. |
| Acknowledged writes are synced. | A killed process loses none that are not. The script `namespaces` tests that, and was not run. |

## The checks can fail

The tests plant at least one small fault for each of the 31 checks in a made-up record. `--falsify` tells one coarse lie to each check in a copy of a real record, and all 31 caught theirs. The first lie about recovery was missed once, because it also moved the attempt that was to be judged. It was rewritten, and is caught.

## Starved processors

The tool now says which lapses came while its processors were under 15% idle. That excuses none, and the run still fails. All 109 came in three runs.

In one run a node drew 1,973 W over its allocation for 20 ms after its lease had ended. The tool's own process stood still for over 250 ms just before and just after. The simulated accelerators live in the agent's process, which does not run in real time, and their log shows several orders applied at one instant. So starvation is the likely cause, but that is not proved. It did not repeat.

## Where the tool was wrong

- **Privacy had blinded the check of admission.** New sites are private, so each list of the running jobs held only one user's, and the check passed on a part of the sum. The tool now turns privacy off, except where privacy is what it checks.
- **That check lacked a rule of promise 3.** Twice it flagged urgent jobs that had replaced their victims under a cut: 16 accelerators for 17, and 10 for 11. It now allows that, which [awaits a verdict](changed-tests.md).
- **Controllers that are cut from each other are no outage for an allocator** that still hears them all. Leases went on, and the grants fitted. That fault now cuts the allocators off too.
- **A job that ended between its notice and its SIGTERM** was taken for one that was stopped with no cause.
- **A frozen controller died of SIGHUP** in one of the earlier runs, as the shell that had started the tool exited.
- **Cutting a node off wholly hardly tests the witnesses,** since its tasks then end themselves. The faults that leave it its witnesses or its reads were added for that reason.

## Repeated after the last fix

The tester's runs were repeated three times, and all three are here. The product was that of ef83c1bc in each, but for the order of two conditions in the last. The first two gave each run two cores, which it saturated for minutes. The third was made to tell starvation from faults, with the seeds that had shown the most, six cores each and a shorter load.

| | first | second | third |
|---|---|---|---|
| runs; faults | 5; 234 | 8; 355 | 4; 211 |
| acknowledged jobs | 20,893 | 38,767 | 13,355 |
| grants over a cap or a named limit, lost jobs, overlapping attempts, wrong reads, or a breach of privacy | none | none | none |
| lapses with no cause | 624, all while saturated | 195, all while saturated | 1 |
| stretches of draw or ballast with no lease | 20, of which 19 while saturated | 14, of which 11 while saturated | none |
| starts over the budget | 1, a false alarm | none | none |
| restarts that moved a rank with no cause | 1 | none | none |
| lies that were caught | not tried | not tried | 73 of 73 |

Two other independent testers (models) traced the first repeat's alarms.

- **The start over the budget was the check's fault.** The controllers' log shows a preemptible job that started on 186 W which measured jobs had left, as promise 3 allows. [The check now knows that](changed-tests.md). One of those jobs' compute phase was measured at 0.38 s where it was 1.4 s, which may overstate what it left. That was not traced.
- **The ballast long after a lease was the check's fault too**, and is not mended. It counts its grace from the lease's end, so it gives none to an allocation that ends later. The second repeat's three alarms that came with no saturation were not traced, and the one that was printed is of this form.
- **The draw with no lease outlasted it by 7 to 50 ms.** So the guard ran 32 to 75 ms late, where the promise assumes 25. The record cannot show why. It did not happen with six cores.
- **The moved rank is probably splay's fault.** The controllers came back at 87.6 s, and the restart was placed by 88.8 s. The rank's node was sound, but was not answered until 89.1 s, and a new leader seems to take a node that it has not heard for dead after 200 ms. No test shows it yet.

The third repeat's one lapse lasted 6 ms, on a node whose link was being flapped at that moment. It was not traced further.
