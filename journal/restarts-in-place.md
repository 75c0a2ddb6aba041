# A failed job keeps its room, and has spares

All figures are simulated, and of one seed, unless they say otherwise.

## The problem

A job of 100,000 accelerators fails about every 18 minutes, so each 11 s of a restart costs it a point of goodput. ByteRobust (arXiv:2509.16293) reports 768 s for a restart by requeueing and 65 s in place, at 16,384 accelerators, with 4 spares for 1,024 machines. Slurm has had an expedited requeue since 25.11.

splay requeued. A gang's ranks end one by one, and the queue took each node as it came free, before the gang was even queued. In `scenarios/failures/giant-fails.json` the giant never ran again after its first crash, and [kept 17% of its work](measuring-failures.md). Three smaller costs hid behind that one:

- The back-off doubled with every failure in a job's life, so a tenth crash waited five minutes however long the job had run.
- A restart waited for the ramp as a new job does. After a gap of 180 s, a giant lost 27 s more than under an equal cap.
- A job failed for good once six different nodes had died under it. For a giant that is a matter of hours.

## The options

None but the last was built, so the first three have no figures.

| option | why not, or why |
|---|---|
| Keep the ended tasks assigned, as placeholders | Every sum of watts would be right for nothing. But agents, bills, restores and the old formats all take an assigned task to be one that may run. |
| Store a reservation in the state | Each way of ending a job would have to release it, and one that forgot would idle nodes for ever. |
| Put the job at the front of the queue | There is one front, and a feeder's fault stops many jobs. The front also begins only once the job is queued, and by then its nodes have gone. |
| **Work the hold out in each round, from the job's record** | The record already has the last placement and the dates. A new leader holds the same room, a hold ends by the clock alone, and the applier checks the restart as it checks any start. |

The price is that each round takes the held room out of the pool and gives it back. `BenchmarkRestart` measures a round at 6 to 7 ms for a gang of 4,096 nodes, and 52 to 68 ms for 32,768, on four busy cores. The leader pays that in every round while such a gang waits. Keeping the room out between rounds would end that cost, and has not been tried.

Spares are stored, since users ask where they are, and since the applier must know whom it may evict.

## The rules, and why

- **Ten minutes** outlasts a reboot. A hold that ends too soon costs a giant hours, and one that ends too late idles its nodes for minutes. The held nodes are not lent meanwhile.
- **One crash does not accuse a node.** Some rank is always the first to fail. Moving it would cost a guest's grace period and any checkpoint on the node. Two failures in a row do accuse it, but the job goes back to it after a minute if there is no other. Unless it fails within a minute, it waits so only once. At first it waited each time, so a job that crashed just after each minute idled its nodes for half of the time.
- **A job of one node holds nothing if that node is in doubt.** It would hold only the suspect, and a sweep with one retry would spend that on the same bad node.
- **Guests are evicted while the job is still stopping.** A dead node's task is known to be over about 7 s after the job is told to stop. A guest's grace period passes beside that wait, and not after it.
- **A guest is evicted whatever its priority.** By default all priorities are 0, so spares would otherwise stand empty.
- **A restart must fit as any start must**, so under a cap that a cut has left short, one crash costs a job ten idle minutes and then its place. 181af827 let a restart pass such a cap by what the job had left, since the site is then no shorter than if the job had not failed. The fault search called that an admission over budget on 3 of 250 seeds, and it was taken out again. Whether promise 3 should allow it is a choice for the promise, and not for a test. A narrower rule would allow only a job that failed after the cut, and would have the checker keep a baseline for it.
- **A preemptible job does not restart on room that an urgent job needs.** It used to restart and be preempted at once, which cost the urgent job a grace period.
- **A restart skips the ramp's room, and not its spacing.** Jobs that one fault has stopped together would otherwise restart in step.

## What each change gains

The giant has 42 of 54 nodes, on a sealed site with a full queue. A rank crashes at 600 s, a node dies at 1,680 s, and the job hangs at 2,760 s. Each attempt sets up for 45 s. With no fault the giant does 3,183 s of work.

| build | restart after the crash, the death, the hang | the giant keeps | kept goodput | swing | ballast | slowest job |
|---|---|---|---|---|---|---|
| no fault | | 100% | 0.931 | 39 kW | 8.7% | 0.92 |
| before | never | 17% | 0.933 | 40 kW | 9.4% | 0.16 |
| the hold and spares | 1.6 s, never | 48% | 0.531 | 48 kW | 21.0% | 0.44 |
| and witnesses | 1.6 s, 13.7 s, never | 77% | 0.748 | 69 kW | 14.2% | 0.45 |
| and `--stall-after 60s` | 1.6 s, 13.7 s, 62.8 s | **93.4%** | 0.871 | 69 kW | 10.5% | 0.45 |

The site's kept goodput is lower than before, since small jobs that never fail used to take the giant's nodes. The last row loses 135 s to set-up and 60 s to the stall's span, which leaves about 30 s that are splay's or rolled back. The slowest job is the guest that is evicted and finds no other room.

The feed is flat to 3 kW of 432 through the crash and the hang. After the death it falls by the dead node's 8 kW, and by about 23 kW more for the last 3 s before the restart. That is within the site's limits, and we have not found its cause. With no spare and a node that is back after 100 s, the giant restarts 1.2 s later, and loses nothing to the corridor.

In `giant-fails-in-a-storm.json` the giant has three attempts. At first the limit for 5 s was passed by 3 to 7% as the first node died, because the corridor used all of it. It now leaves one node's base and allocation unused under each of a grid's limits, unless that is over a fifth of the limit. At 28% of it, on accelerators with no throttle flags, the narrower corridor hid a job and slowed it to 0.73. Here that is 8 kW of 43.2, and on a large site it is next to nothing. A node's whole peak, 10.4 kW, was tried first, and made a giant's start wait for 17.8 s where it now waits 12.2 s. The storm then uses 88% of the limit, where it used 103%. In `giant-fails` the ballast rises from 10.5% to 11.0%, and the giant still keeps 2,972 s of work. The storm's second restart takes 18.6 s, since the spare's rank then waits 5.7 s for the corridor.

An independent tester (a model) traced that wait in the ledger. In the 8 s between the attempts, the corridor's lower sum falls by 27 kW, and the last 12 kW of that come 2 s before the restart. Opening the giant's accelerators then takes the upper sum to 34.9 kW above that low point, where the window of 5 s now allows 35.2. The last 1.9 kW of the start do not fit until the low point has left the window. The 8 kW that are kept for a lost node would have covered them. So the wait is one window, and the mend would be to hold the least draws of a gang that is about to restart. That has not been tried.

## Wrong guesses

- **"A restart never needs the ramp."** Two older tests showed otherwise. When a feeder's nodes lose power, no ballast burns there, the draw really falls, and restarting all at once swung it by 6.9 U. A job that has lost half of its nodes now waits for the ramp, with its room held.
- **"A spare needs no watts, since the job brings those of the node that it has lost."** The leases withhold a dead node's whole peak. On cards with a floor of 600 W and a peak of 2,000 W, that is what 3.5 nodes need for the least level. So on a site that was full by its watts, a job had a spare and could not use it. Where the caps bind, a spare now keeps a node's peak, and so may stand empty.
- **"Any node that is partly free can become a spare."** The search made one gang's half-used node another's spare, and then neither could restart on it.
- Backfill remembers that a kind of job has found no room. It took a guest for the same kind as a job whose grace period was too long, and left the spare empty.

## What is left

- A spare keeps no watts under named limits, or from Slurm's and Kueue's jobs.
- A gang of 4,096 nodes restarts 0.6 s after a crash and 12.5 s after a death, in simulation. [A live one](where-a-restarts-time-goes.md) has been restarted since.
- We aimed to be twice as quick as Slurm. [A real `torchrun` job](../docs/results/failures.md#a-real-jobs-restarts-beside-slurm) meets that against a requeue after a crash. It misses it after a death, at 13 s against 21 s, and a loop of `srun` in one allocation is about as quick as splay after both. Of the 13 s, two terms of 5 s pass one after the other: one lets an agent restart, and one ends the task. They could overlap if the leader stopped the task's reads and dismissed its panel at the first 2 s of silence, and took that back if the node called in time. That would come to about 10 s. It is not built, since the model rests on a task that is given up staying so. [Another way](where-a-restarts-time-goes.md) has been built since.

## How it is checked

`TestRestartSearch` in `admit` judges every plan under crashes, deaths, bad cards and new leaders. The one in `test/faults` runs whole sites through partitions, elections, outages, restores, curtailments and seals. `TestStopSearch` adds hangs, signals, requeues, time limits and a gang that waits for its image. Five planted bugs are caught by one of the two, and a sixth by a plain test. `test/e2e/restart_test.go` crashes a rank and kills an agent on real processes, with a full queue.

## The rules in detail, as of 0.6.0

A rank moves if its node is silent, drained or short of accelerators. It takes a spare, or else the first node that suits it, and the job may preempt for that. A rank also moves off a node that has failed two attempts or jobs in a row, unless no other is found in a minute. After a single quick failure or a reboot, it moves only if another node is free.

`--spares N` keeps N whole nodes for a running job, as near to it as can be had: in one of its NVLink domains, or else on one of its leaves or feeders.

A job does not wait for its spares. One that has too few takes the next nodes that are empty, or that run only such jobs, before the queue can. It has no more spares than it has nodes, and only as many as fit what its user's jobs leave of the quota, with each counted as a whole node. Where the caps cannot power every accelerator at the least level, each spare also keeps one node's peak, since a dead node holds back that much.
