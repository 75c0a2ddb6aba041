# A few giant jobs passed the operator's budget

**Found by** a developer (a model) who measured the results, and traced by an independent reviewer (a model). All figures are simulated.

**How it showed.** With no fault, `giants-limit` passed its budget by 9%, and a quarter of that site by up to 20%. Several large jobs that ended together on slow accelerators passed theirs by up to 79%.

**Cause.** a084d725 gave a large job a high least draw while it computed, and did not tell the feeder. The reviewer inferred that it burnt whenever a rest came early. One seed had broken before that commit, at bc996f48. Without the least draw that seed comes to 0.98 budgets, in one brief dip far under the band while the fill is still rising. The default budget narrows its band after such dips, and an operator's did not. We did not trace what bc996f48 changed.

**Fix.** That least draw is gone, and an operator's band narrows too, unless its feeder is coarse. Where most of the work is in jobs of over about half a budget, each may fall only half as far, and the draw is held over the bottom by a part of the fill.

A cell gives the swing in budgets, the goodput, the ballast and the slowest job.

| site | change | before | after |
|---|---|---|---|
| A quarter of `giants-limit`, worst swing | No such least draw | 1.18, 0.953, 7.0%, 0.91 on one seed | 0.98, 0.965, 4.3%, 0.92 on six others |
| The same, on seeds 4101 to 4103, which all broke | Every mend of the swing in this release | as above | 0.78, 0.963, 5.1%, 0.91 |
| 640 accelerators in the same proportions, mean of six seeds | No such least draw | 0.83, 0.946, 9.9%, 0.90 | 0.71, 0.953, 8.3%, 0.91 |
| Four large ends on slow accelerators, mean of 16 seeds | Narrowing | 0.96, 0.551, 33.8%, 0.90 | 0.90, 0.551, 33.8%, 0.90 |
| The same, worst swing | All | 1.79, 0.551, 33.8%, 0.90, with 12 of 24 over | 1.13, 0.552, 34.5%, 0.90, with 2 of 60 over |

**What failed.** The large ends stay a known issue. These were each tried on 16 seeds, beside the least draw under the exchange's, which alone left 3 over.

| attempt | over | worst |
|---|---|---|
| Keep the job's least draw through its rests. | 4 | 1.36 |
| A standing fill that bounds all the jobs' swing. | 4 | 1.24 |
| Let a job fall by only a quarter of the budget, with narrowing. | 2 | 1.07 |

The chosen margins at full strength held on 40 of 40 seeds, at up to 0.99. Like ones raised the ballast of the 640 accelerators, with a stall, from 11.7% to 15.4%, so they grow with the jobs' size.

**Tests.** `TestAFewGiantJobsKeepAnOperatorsBudgetWithRoomToSpare` and `TestLargeJobsThatEndTogetherSeldomPassAnOperatorsBudget`.
