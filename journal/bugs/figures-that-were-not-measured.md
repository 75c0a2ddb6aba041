# Two figures that were not measured were shown as numbers

An independent reviewer (a model) found both admitted in this journal, with no known issue.

**A short task's bill.** A task of 1.96 s was billed 68 J of about 290 J with no gap, since 2 s of any task were taken for its start and end. From format 4 that is a tenth of the task, between 0.25 and 2 s. The same rule for the withdrawn task of a growing gang was tried and undone: its last count comes later, so a false gap showed meanwhile. The cost is a plus sign on more short jobs. `TestAShortTaskThatWasBarelyMeasuredShowsItsGap` shows the fix.

**The time that a job lost** is within a quarter of the truth for 56% of simulated jobs. [Six estimates were tried](../what-the-cap-cost.md), and the only one that is right costs five points of goodput. So `splay describe` and the job's page now say that it is not measured, and give its causes. `TestTheTimeThatAJobLostIsNotShownAsMeasured` shows that.

Programs still read the bare estimate from the API, until it was given [a range](../what-the-cap-cost.md#a-range-in-place-of-a-figure).
