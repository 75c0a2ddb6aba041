# A wide job's rest added to a ramp

All of this is simulated. The site has 20 nodes and a budget of 56 kW, and one slow job alone swings by 0.86 of that. A curtailment's ramp takes half of each minute's budget.

**Found by** an independent tester (a model). The budget was passed on 11 seeds of 40, by up to 30%.

**Cause.** One job could always fall by 0.7 of the budget, even when a ramp had used half of that minute's. And a job's own least draw was taken away for a rest that was foreseen, which left that rest to the feeder's fill. A fill that is a tenth of a second late makes a dip, and a ramp leaves no room for one.

**Fix.** The leader tells each feeder by how much the ramps have fallen in the last minute, and one job may fall only by what is left, down to 0.15 of the budget. For that time the job keeps its least draw through foreseen rests too. The figure comes from the schedule, so a new allocator or leader needs no memory of it.

| what was tried | seeds that passed the budget | goodput, slowest job, ballast |
|---|---|---|
| 0.6.0 | 6 of 24 | 0.973, 0.949, 11.8% |
| the tester's trial, which measured the fall in each feeder's band | 1 of 24 | 0.977, 0.953, 11.1% |
| the same bound at all times, by the tester | 8 of 24 | 0.981, 0.962, 11.2% |
| 0.7 of the budget, less the ramp's fall | 6 of 120 | 0.977, 0.957, 11.0% |
| less 1.3 times that fall | 2 of 40 | 0.977, 0.957, 10.8% |
| less the fall of the next minute too | 2 of 40 | 0.979, 0.957, 10.6% |
| **less the ramp's fall, and through foreseen rests** | 3 of 80 | 0.978, 0.957, 11.2% |

We guessed that a tighter bound would remove the rest, and it did not. The last row's three are dips in the ramp's first half minute, and the same seeds pass the budget by the same watts with no curtailment at all.

**Small jobs too.** A ramp keeps the draw on the band's bottom, so every dip that comes by chance is under that. The site of `TestARampKeepsTheSwingBudgetThroughAChangeOfLeader` has no wide job, and passed its budget on 6 seeds of 24, by up to 3%. Filling such dips ahead left 1 of 24, and four more within 3% of the budget. Narrowing the band by 0.15 of the ramp's fall left none over 0.96 of it, so we took that.

**Cost.** The bound on one job costs nothing in goodput or ballast, though the wide job's cards are written more often. The narrower band took that small site from 0.889, 0.857 and 2.9% to 0.885, 0.853 and 4.1%. `live/curtailment` lost nothing.

**What is left.** With no curtailment, 5 seeds of 80 pass the budget, by up to 17%. An unforeseen rest takes 0.7 of it, and an unforeseen start takes more than the remainder while the others' fill is withdrawn. Feedback cannot keep a job of that size for sure, and sealing does. `TestAJobThatSwingsByMostOfTheBudgetKeepsIt` shows it.

**Test.** `TestAWideJobsRestAfterARampKeepsTheBudget`.
