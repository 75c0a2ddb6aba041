# A report listed a curtailment that a restore had forgotten

**Found by** an independent tester (a model), on real processes. A curtailment with no end was ordered after a backup. The site was restored with its history, and every later report listed the order, which nobody could end.

**Cause.** The history learns of an order's end only from the state, and the restored state had no such order.

**Fix.** Each leader stores its cluster's founding among the orders. A reader ends each order at the next founding, unless the next cluster has its own record of it. Reading the restores from the state was rejected: a second restore from the same backup forgets the first.

**Test.** `TestACurtailmentThatARestoreHasForgottenEndsWithTheRestore`.
