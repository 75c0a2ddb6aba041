# An operator's budget was passed as one sweep followed another

**Found by** an independent tester (a model), on real processes with simulated accelerators.

**How it showed.** Under a budget of 90 kW, the draw moved by 120 to 200 kW when a sweep ended with the next one queued, and when the next came while ballast was still coming down.

**Causes and fixes.**

| cause | fix |
|---|---|
| The forecast's error was scaled by the running jobs, ballast on idle cards included. With no job running, all of that ballast became a bias, and new jobs were held at their floors. | Idle cards' ballast is predicted apart from the jobs. |
| A few jobs started or stopped all at once because they fitted the budget, though the band had spent it. | They are paced while the budget is being spent on a fall. |
| A sweep can end faster than the allocator answers. | The node burns an ended task's mean draw for about a third of a second. |
| New jobs show no rhythm yet, so the step in the draw was taken for a lock of them, and they were all delayed at once. | A job is scattered blindly only after it has reported for 10 s. |
| New jobs' first rests are not foreseen. | Idle cards keep some room above the bottom for 6 s after a start. |

In simulation the two cases now swing by 63 to 87 kW.

**Cost.** Under an operator's budget, each job that ends burns about a third of a second of its draw.

**Test.** `TestAnOperatorsBudgetHoldsAsOneSweepFollowsAnother` in `internal/lab/sim`.
