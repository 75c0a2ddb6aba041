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
