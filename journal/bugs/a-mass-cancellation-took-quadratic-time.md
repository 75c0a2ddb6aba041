# A mass cancellation took quadratic time

**Found by** an independent tester (a model), on real processes. One `splay cancel` took 1.4 to 3.1 s for 50,000 jobs, and 46 to 81 s for 400,000.

**Cause.** Each page of 1,000 listed and sorted all the jobs that were left, so that the last in line went first. That order was older than the pause, which since format 4 keeps the jobs of later pages from starting in any order.

**Fix.** A page takes the newest queued jobs, which still puts a job before those that it depends on. That alone would stay quadratic for a label, since every page would pass over the same jobs without it. So the stored pause has the id that the last page reached, and the next goes on from there. The last page begins at the top again. A page also ends at a counted effort, since 1,000 jobs with 1,000 dependencies each were a million deletions in one command.

**Cost.** A cancellation that is broken off may have taken a user's first job in line and left later ones. A page can be short though more follow. Before format 6 each page begins at the top.

**Tests.** `TestAPageOfACancellationCostsNoMoreWhenMoreJobsAreLeft`, `TestACancellationGoesOnWhereItStoppedAndMissesNoJob`, `TestAPageOfACancellationHasFewJobsWithManyDependencies` and `TestACancellationTakesAJobBeforeThoseThatItWaitsFor`.
