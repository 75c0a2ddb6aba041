# Feeders put their ballast out as their last jobs ended

**Found by** an independent tester (a model), on real processes with simulated accelerators. All figures are simulated.

**How it showed.** On a site of four feeders with a budget of 80 kW, a sweep ended and the draw fell by 275 kW. One feeder kept the budget.

**Cause.** A feeder's part of the budget followed its running jobs. One that emptied got no part, took its own ballast for a draw far above the band, and forgot it. The feeder with the last jobs got the whole budget, though the others had spent theirs.

**Fix.** While any feeder burns for jobs that have ended, no feeder's weight falls. A feeder among several also comes down more slowly, because it does not record the peaks that the others may have cancelled. Sites of two to four feeders now swing by 65 to 77 kW.

**Cost.** Such a site takes up to a fifth longer to come down.

**What failed.** A margin in the feeder's own U vanished with the jobs, and left 85 kW.

**Test.** `TestAnOperatorsBudgetHoldsAsFeedersEmptyInTurn` in `internal/lab/sim`.

## Many small feeders

**How it showed.** On twelve feeders of two nodes each, two runs of four still passed the budget, at 81 and 82 kW.

**Cause.** It had been put down to a peak that the feeders shared and did not record, but their recorded highs were within 8 kW of the site's. The larger part was at the bottom. A feeder among several leaves its jobs' dips unfilled, since they cancel in the sum, and its idle accelerators held only the mean above the bottom. The sum still dips by most of the site's U, and that went through.

**Fix.** While ballast replaces ended jobs, a feeder among several holds its mean higher by up to 0.8 of its part of the site's U. That margin shrinks with the jobs, as their dips do, and the earlier margin stays. Of 24 sites of 2 to 24 feeders, 6 passed their budgets before, by up to 10%, and none does now.

**Cost.** Those sites burn 0.3 to 0.9 points more of their energy as they empty, of about 53%.

**What failed.** With the margin only on sites of many feeders, a site of six still swung by 83 kW under a budget of 80.

**Test.** `TestAnOperatorsBudgetHoldsAsManySmallFeedersEmpty` in `internal/lab/sim`.
