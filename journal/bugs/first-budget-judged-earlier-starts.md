# A first budget judged the starts before it

An independent tester (a model) found this on real processes with simulated accelerators. It was a gap in [the fix for tighter budgets](tighter-budget-judged-the-past.md).

**How it showed.** Jobs started under the default budget, and the operator set 5 kW within the minute. "27.4 kW, over the budget but excused" became "27.4 kW, OVER the budget" a second later.

**Cause.** The minute kept the 3 U of its earlier samples. But 3 U is known only from swings that have been seen, and the allowance for the others was given only while no budget was set.

**Fix.** Each sample says whether it was taken under the default budget, and the next leader is told too. Under a set budget, the allowance comes from those samples alone. So a job that starts after the order adds nothing to it, and it is gone a minute after the order.

**Cost.** One byte for each second in the leader's advice. As with any tighter budget, a swing that comes just after the order and is within the earlier bound raises no alert until that minute has passed.

**Test.** `TestAFirstBudgetLeavesWhatWasAllowedForEarlierStarts`.
