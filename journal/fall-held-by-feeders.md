# Feeders put their ballast out as their last jobs ended

**Found by** an independent tester (a model), on real processes with simulated accelerators. All figures are simulated.

**How it showed.** On a site of four feeders with a budget of 80 kW, a sweep ended and the draw fell by 275 kW. One feeder kept the budget.

**Cause.** A feeder's part of the budget followed its running jobs. One that emptied got no part, took its own ballast for a draw far above the band, and forgot it. The feeder with the last jobs got the whole budget, though the others had spent theirs.

**Fix.** While any feeder burns for jobs that have ended, no feeder's weight falls. A feeder among several also comes down more slowly, because it does not record the peaks that the others may have cancelled. Sites of two to four feeders now swing by 65 to 77 kW.

**Cost.** Such a site takes up to a fifth longer to come down.

**What failed.** A margin in the feeder's own U vanished with the jobs, and left 85 kW.

**What is left.** On twelve feeders of two nodes each, two runs of four passed the budget, at 81 and 82 kW. `TestAnOperatorsBudgetHoldsAsManySmallFeedersEmpty` shows it.

**Test.** `TestAnOperatorsBudgetHoldsAsFeedersEmptyInTurn` in `internal/lab/sim`.
