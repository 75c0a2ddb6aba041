# One account of what holds the power down

**The problem.** Testers (models) found five statements that were false. A curtailed job blamed a cap of 200 kW on a site that drew 16. Under a cap below the floors, the status said that nothing held the power down. The dashboard was green, with headroom, beside a curtailment that was not met. A hung job was "computing at 100% of peak", and a stalled one had a speed of 74%.

**The causes** were three.

1. A feeder reports only that its share binds. A curtailment, a restore and an operator all lower the same figure, and the job's reason and the status each put their own words to it. A feeder with no watts above its floors has no level to set, and so reported no bound at all.
2. The verdict on the site was worked out in the page's script from the cap in force, which is never under the floors. The command line and the API had none.
3. The leader followed a job's stalls only once the job had shown a rhythm. A job with a flat draw never does, and a new leader never sees the rhythm of a job that is already hung.

## What was built

`controller/constraint.go` turns a feeder's report into its cause, from the replicated state, and both the status and the reasons use it. `GetSiteResponse.Judge` gives the one verdict. I ran 19 simulated situations before and after, on 8 nodes:

| situation | the status said | it says |
|---|---|---|
| a curtailment of the site or a feeder, on its ramp or holding, sealed or not | the cap | that curtailment |
| a cap or a curtailment under the floors of the site, a feeder or a rack | nothing | that order |
| a curtailment of a rack | the rack is full | the rack, and that curtailment |
| a source's reserve, or a lost source | the source is full | why it is |
| silent nodes under an outage cap | nothing | their allocations |
| a stall that needs no ballast | nothing | how many jobs have stalled |

Time that was lost to a named limit, or under the floors, had been stored as lost "while its limits found their level". It now counts under the caps.

A job with no rhythm has stalled once it has spent 10 s in the lowest quarter of the range from idle to the most that it drew. One that has not been seen to draw much is called idle. Neither raises the alert for a hang, since a notebook or a job that loads its data looks the same. The reason states the watts, and lists what they may mean.

The speed of 74% had a second cause, which a screenshot showed. A job is called stalled only once it has rested for a whole cycle more than usual, since splay may have delayed it by that much. One with a cycle of 7 s kept its speed for 12 s. The speed is now withheld as soon as the rest is overdue.

An independent tester (a model) found on mock cards that a job with no rhythm which went from 535 W to a steady 260 W was still said to lose 3% to a limit of 520 W. Its node counted no loss, but kept estimating a speed from the old draw. The leader now withholds both the reason and that speed.

## What was not built

- **A cause for a feeder that rests under an outage cap.** I wrote one, and no scenario reached it: a feeder rests only while its allocations are nearly equal shares of the cap, which is then the true cause.
- **Sending the cause in the feeders' telemetry.** The allocators do not know a curtailment's number, and the leader already does.
- **A stall at the floor.** A job whose rests draw as much as its floor allows looks the same stalled as throttled, and is taken to be throttled.

## An array's number

An array has the number of its first job. `wait`, `jobs`, `hold` and `release` now take it for the array, as `--after` did. Slurm's `scancel` does too, but `splay cancel` does not: a script that stops a sweep's bad trials by their numbers would lose the whole sweep whenever the first trial was bad. It cancels that job, and says what it has left.
