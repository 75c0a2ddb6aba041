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
