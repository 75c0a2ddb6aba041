# Curtailment

A utility orders a cut for later, with a ramp and an end. splay had one cap, which changed at once, and refused a cut under the floors. All figures here are from simulated accelerators.

## Where the cap is worked out

| option | why not, or why |
|---|---|
| Have the leader call `SetCap` at each step | The standing cap must then be kept somewhere else, and everything that reads the cap as lasting (refusing a job, enrolling a node, confirming a restore) is wrong for the duration. The history of caps would gain 60 rows a minute. |
| Make the Book's cap a function of the time | The Book is the proof that the grants fit, and no lease depends on the site clock. That must stay so. |
| Keep `Book.Cap`, and add what lowers it. `Target = max(floors, min(Cap, curtailed) − other)` | Ten lines of the lease code read `Target` for `Cap`, and the recount proves each step as it does any cut. The floors are part of the formula, so a deep cut is no special case. **Kept.** |

The curtailments are replicated, and the leader posts what they come to. It keeps nothing, so a new one carries on. A step a second is as fast as recounts go: each takes about 0.7 s, and a lower cap begins them anew, so quicker steps would never be in force. The leader orders the ramp's lowest point in the next 4 s, which covers a step, an election and two recounts. With no lead at all, the cap in force is over the ramp half a second after it begins (a planted bug). The lead costs 1.7% of the cap for the length of a ramp of 25% a minute.

## When Raft cannot commit

With no majority, leases lapse and the question does not arise. But leases need only pings, so they go on while every disk hangs, and after an outage they return before the leader has caught up. In the test of both, the grants were over the ramp for 15 s.

Stopping leases at a curtailment's start unless the leader has acted would be provable, but puts the whole site at its floors for a cut of 1%, and makes leases depend on the site clock. Instead the Book carries the next eight curtailments, and each server levels to its part of the line, 1.5 s ahead. That is not a proof, so the cap in force does not claim it. It held the grants under the ramp, and under a step. It sheds about 5% more than is asked.

## Clocks

The site clock passes from leader to leader without a jump, and is read from a wall clock only when all the controllers have been down. So a controller whose wall clock is a day out changes nothing. Two cases remain.

- The site clock is wrong, and somebody gives a date. Converting by the answering controller's clock trusts that one instead, and is undone at the next full restart. Refusing loses a cut. The curtailment is lengthened to cover its dates by both clocks, up to an hour's difference. The skew is left out of the order's digest, or a retry at another controller would conflict.
- The clock jumps after a full restart. Nothing is deleted when its time is over, so the curtailments return when the clock is put right. Meanwhile they do not hold, and only an alert says so.

## The rating

A breaker's rating means nothing to a utility. With the rating kept, the draw was over the ramp for 36 s of the test. It is dropped whenever it could carry the draw over the curtailment, which includes one set a little above the standing cap.

## Results

A cut of 25% over a minute, with the leader killed half way down. No promise broke, and the grants stayed under the ramp in every row.

| site | goodput | swing beyond the cut | ballast |
|---|---|---|---|
| 100 nodes | 0.938 | 0.30 U | 0.00% |
| the same, with a rating | 0.942 | 0.78 U | 0.00% |
| `twins-lag` | 0.953 | 0 | 0.00% |
| `rough` | 0.801 | 0 | 0.00% |
| `giants` | 0.940 | 0.88 U | 0.00% |
| `live/curtail.json`, on real processes | 0.933 | 0.36 U | 0.00% |

About 300 generated sites without a meter had up to three curtailments and three faults each. Two failed the judge. In one a lease lapsed, and does so without the curtailments. In the other the order came with no notice during three overlapping faults of the controllers, and was in force only after the last.

Only the site can be curtailed. A feeder or a rack would need the same lowering on its own cap, with its own floors, rating and fallback.
