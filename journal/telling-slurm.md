# Telling Slurm what splay knows

All runs used Slurm 22.05.8 on one machine, with three nodes of eight simulated cards.

## Small jobs starved a large one

Slurm keeps nodes for the job that is next, but it tests licences first and passes over a job that lacks them. Under a stream of two-card jobs of 5 to 15 s, an urgent job of one whole node waited as follows.
Slurm's scheduler had its default settings, and each figure is one run.

| set-up | cap powers 17 of 24 | slack cap |
|---|---|---|
| as many licences as cards | over 150 s | 115 s |
| the same, with `slurm-hold` not running | | 113 s |
| a million licences, with `slurm-hold` not running | | 10 s |
| a million licences, and room kept | 4 s | 10 s |

So there were two causes. With as many licences as cards, the licence ran short whenever the cards did, and hid the job from Slurm's own care even when power was plentiful. A count that never runs short mends that alone.
Under a cap that binds, something must keep the licences. `bf_licenses` did not: with it, a job of 16 cards had not started after 60 s.

| option | verdict |
|---|---|
| Raise the one reservation to cover all the licences | If `slurm-hold` dies then, Slurm never starts another job. Not built. |
| A reservation that begins when the running jobs' limits say that the large one will fit | It would let short jobs backfill, but the large job would wait for the limits and not for the jobs, and for ever where there are none. Not built. |
| **A second reservation of two minutes, renewed while it is needed** | With as many licences as cards and `bf_licenses`, the job of 16 cards started in 7 s in each of three runs, and no small job passed it. It allows no backfill, as the Kueue check allows none. |

The first version kept no room for a job that needed more than the present allowance. But the allowance dips for 5 s whenever jobs end, since splay still counts their cards after Slurm has freed their licences.
Just as the site had emptied, the large job seemed too large, and eight small ones took its room: it waited 20 s. Now only what an empty site would allow decides that.

A heterogeneous job gets no room. It shows the reason `Resources` while it lacks licences, and only the backfill scheduler starts it, so the site would empty for it and then fill with other jobs.

## Bad nodes

A prolog that fails would tell Slurm of a dead agent with no help from the controllers. But killing splay would then drain the whole site, which a pilot must never do.
A reservation of nodes would end by itself, but has no place for a reason. So `slurm-hold` drains, on the controllers' word alone, and not for silence when over half of the agents are silent.

## Time limits

A job with a limit of one minute, whose controller was killed 10 s in, ended as `TIMEOUT` at 87 s. Giving the time back after the outage is too late, so it is given during it. The same job then still ran at 135 s, with a limit of three minutes.
Giving a minute for each minute would let a hung job on a dead agent's node run for ever. Three quarters covers the two thirds that the default curve loses, and bounds the run at four times the limit.

`TimeLimit+=1` needs no reading of the old limit, but `scontrol` refuses it for a part of a heterogeneous job, and it is not safe to repeat. Absolute limits also let one command raise many jobs.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- `splay jobs` now shows Slurm's job 4711 as `slurm-4711`. Its account is its label `project`, so `splay jobs --label project=physics` lists that account's jobs. Slurm 22.05 tells a prolog neither the account nor the QOS, so there they reach splay only through the gate.
- Jobs get their watts by their priority in splay, then by their partition's `PriorityTier`, and then in the order in which Slurm placed them. They start no faster than the swing budget allows. The watts that come free are kept for the first that does not fit, so small jobs do not starve a large one. splay's own queue stands in the same line, by priority and then by age. A job joins that line once Slurm has placed it, even if it preempts for its nodes, so it can wait for the watts of jobs that Slurm has backfilled. A job also waits if a curtailment could not be met with it running, so give jobs time limits.
- A pending job has a higher priority in splay or a higher `PriorityTier`, and its partitions, lists of nodes and `--constraint` allow those nodes. Slurm must rank that job first too, or it gives the nodes to others. A waiting job gives way to it three times at most, unless Slurm's reason for that job or the idle nodes change. The pause between tries doubles, from 2 s to 10 minutes: It returns after 10 s. Slurm may take two minutes more to place a heterogeneous job.
- The caps could not power it even with no other job, and any pending job could use its nodes: It returns once they could. It returns after 10 minutes if only a feeder's cap was too low, or if the service restarts.
- Idle nodes of the same kind have watts for it, on another feeder or in the shadow: It returns after 10 s, with the nodes that lack watts added to its `ExcNodeList`. Its own list is put back if it is pending a minute later, or in a later attempt. A job that names nodes or a reservation, or is heterogeneous, is not moved.
- While the service or the controllers are down, jobs with accelerators on governed nodes wait at the gate. No batch job is lost and no node is drained. Other jobs start as usual, by the list of governed nodes that the service keeps in `/var/lib/splay-slurm`. To start all jobs without splay, run `/etc/slurm/splay-gate open`, and afterwards `splay-gate close`. The first needs `flock`, and waits for any requeue that is under way.
- Slurm 25.11 and 26.05 may show such a job as `RUNNING` with the reason `Prolog`, and never launch it. The service requeues a batch job that stays so for 20 s, even one with `--no-requeue`, and also after its own restart. It cancels an interactive one, and tells its user to start it again. Until the service and the controllers are back, the job uses up its time limit.
- It keeps new jobs off a faulty node with the reservations `splay-silent-agent` and `splay-bad-accelerator`, which `sinfo -T` lists. It never touches a drain, and a node that Slurm's power saving has switched off is not reserved for its silence. If most agents of the nodes that are on are silent, it reserves no node for that.
- It extends the time limit of a job that runs at the floor, by 45 s for each minute there, while the job has not been admitted, while a restore holds the power, or while its node has no lease and you have set an outage cap. Without that cap such a node keeps about its usual speed. That includes a job that gets its accelerators only by `--exclusive`. No limit is extended while the service is down, which Slurm's `OverTimeLimit` can cover.
- Once Slurm has given up a job on a silent node, that job's watts go to others, except for the node's own allocation. A job that needs those watts too waits until the node is heard or you declare it off.
