# Curtailments, shedding and protected jobs

All figures are from simulated accelerators, on one seed unless they say otherwise.

## The problem

A cut was one step, its return broke the ramp limit, and one under the floors was refused whole. The floors are 72% of a realistic cap. The highest power priority still lost 28%.
Commit a07b908 had curtailments whose ramp began at the stated time, and which stopped no job. They were safe in an outage only because nodes then fell to their floors, which allocations ended.

## Who keeps the line

| option | verdict |
|---|---|
| the leader steps the cap, as in a07b908 | Proved by the recounts, but an outage in the notice leaves every node on its whole allocation. |
| each node always keeps to its own ceiling | Needs no controller, but gives up pooling: goodput 0.876 with the controllers down throughout, against 0.909. |
| servers withhold the cut from their pools | Not built. A standby's pool starts empty, so each failover would drop the feeder to its ceilings. |
| the first, with the second wherever the cap in force falls behind | **Kept.** A ceiling only takes watts away, so no lease depends on the site clock. |

a07b908 kept `Book.Cap` as ordered and added a target. Now `Cap` is what the grants must fit, so lease code that knows nothing of curtailments errs on the safe side.
A node goes toward its ceiling by the part of the way that the line has gone from the last cap in force. So it needs no sums, and takes over with no step.

## The ramp

The swing is a part of the budget, for a quarter off in 180 s.

| change | before | after |
|---|---|---|
| the band no longer excuses a ramp's steps (100 nodes) | 1.10 | 0.91 |
| a rating counts as depth, and goes along the whole ramp and not as a square (500 nodes) | 1.03 | 0.83 |
| a band that is 5% narrower on the ramp (20 nodes, four seeds) | 0.98 to 1.02 | 1.00 to 1.05; dropped |

Under a cap that binds, ballast has no watts to fill a dip. So the ramp is lengthened to leave 1.3 U of the budget for the wobble. I guessed that the way up needed no such room, and it reached 1.01.
I also guessed that a corridor would have to be told the slope. It did not: a sealed site used 0.73 of its budget, burning 13%.

## Protected jobs

A bonus large enough to put them last would have needed a wider range of levels. They have the bottom of the present range instead, with a gain of 5. That took the slowest from 0.946 to 0.9998, and cost the site 0.001.
In an outage of 400 s they fell to 0.966, and with a second term in the allocation they keep 0.999. A raised floor would have blocked cuts, and a larger weight would have wasted about as much again as it protected.
On a sealed site they keep only 0.969 from a cold start, and beneath a named limit they get an equal slice. Both are open.

## What was wrong

- The plan counted on a silent node to stop its marked jobs. Its agent may be dead, so others are now shed as well.
- A restarted agent took up its tasks only as its ceiling began, too late for their grace. Only real processes showed it.
- An independent tester (a model) lost jobs in two ways: a kill that came with its stop read as a failure, and so did a rank whose peer had stopped a little early by its own clock.
  It also found that a job which was already stopping got no deadline, and that a limit was said to be met with no reading.
- Of 1,500 seeds, one ended 0.1 s early because the site clock was fast, so a curtailment now lingers for 0.5 s. In three, every agent was dead while jobs had to be shed, which nothing can do.

## The rules in full

The manual gives only what a reader needs in order to act. These are the rules of 0.6.0 with their special cases.

- An order for later is answered after half a second, when the nodes have learnt of it. Repeating an order with the same `--key` changes nothing. The command exits with 3 if the order cannot be met in full, or is due and not known to be met within 5 s. The order stands all the same.
- A job is told to stop early enough to have its grace period, and 5 s sooner if the order needs its node to be down to `node_idle_w`. If the notice is too short for that, it is killed in time. An order with no `--by` or `--in` leaves every job its grace period. From the order on, a queued job waits if the curtailment could not be met with it running. That includes a job with no accelerator that would wake an idle node. It keeps no other job waiting and preempts none, and it starts outside a curtailed feeder or limit if it can. A job that is preemptible, or whose `--time` ends before then even after the longest prolog, does not wait until the curtailment is about a minute away. Jobs of Slurm and Kueue wait by the same rule. A Slurm batch job gives up its nodes if a pending job could use them, and returns to the queue once it could start, or else after ten minutes. A Kueue workload keeps its quota.
- A running job whose `--time` ends first leaves no order short. Preemptible jobs stay marked to be stopped in its place until it has ended.
- Another scheduler may start work on its node while that node's agent is stopped or silent, so such a node counts at its floor and not as idle. Jobs are shed for that only after about 10 s, so a restart stops none. A higher floor is refused if a curtailment that has been ordered has no room for it.
- Each row gives what the draw is sure to be under, that long after an order. It counts only the jobs whose grace periods fit, and counts a silent node at its peak. If the leader cannot be reached, the answer is marked stale and counts every node as silent. `--feeder` and `--on` ask about one feeder or named limit.
- A protected job holds its peak whatever it draws. If it needs less, give `--power-level`, or `power_level` in a job file. Each of its accelerators then has that limit, and the other jobs get the rest, during a curtailment too. A level under the floor or over the peak counts as that bound. Admission and the node's allocation still count the peak.
- The second command takes the JSON of an OpenADR 3.0 or 3.1 event, or of a notification of one. In the API, that is `openadr_event` of `Curtail`. Each interval with an `IMPORT_CAPACITY_LIMIT`, in kilowatts, becomes a curtailment that is met by the interval's start. Months and years are the calendar's, and `P9999Y` is until the order is ended. Any other duration in months or years, or of over a year, needs a start that is a date.
- The event's `id` is the key, whoever gives it. A later `modificationDateTime` replaces the order, which then belongs to whoever gave that revision. Several tokens may pass one event on, each for a feeder or limit of its own, and each then revises only its own order. An operator's revision then replaces the orders for the scope that it names, and no others. Each of these ends the order:
- The start `0001-01-01` with a duration of zero, either the event's own or that of its `intervalPeriod`. Beside a start that is a date, a zero as the event's own `duration` is the standard's default, and means nothing.
- Ending is refused if no order has the key. Replacing and ending are refused if the order is another's and you are no operator. A revision that has intervals but no limit is refused too, and the order then stands.
- Every node that is heard learns of an order within a second, with the limits that meet it and the jobs that it is to stop. If the controllers are then lost, each node finishes the ramp by itself, and stops those jobs. So does an agent that restarts meanwhile. Afterwards it returns to the allocation that it had as the outage began, so one that begins during the curtailment prolongs that. A node that has had no word for an hour begins 14 s early and ends as late, to allow for its clock.
- An agent that dies within 15 minutes of a curtailment leaves the curtailment's limits on its accelerators, even on a sealed site. If protected jobs would have kept their speed only because others are idle or shed, an agent that dies before the curtailment is due leaves them only what the curtailment has above the floors. The controllers also take a silent node's part from the other nodes, and shed other jobs in place of its own. On a sealed site, they take that part only after the ramp, and at its pace, if the node has heard of the order. If it has not, the others come down in its place by the order's time, even if that passes a grid's limit.
- A restore forgets the orders that came after its backup, so give those again. Dates go by the site's clock. If that differs from most of the controllers' wall clocks, by up to a day, the curtailment covers its dates by both. Beyond that, an order with a date is refused, so give its times from now.
