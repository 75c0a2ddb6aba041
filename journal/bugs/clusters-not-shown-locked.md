# A lock in three clusters was not shown as one

**Found by** an independent tester (a model). After `splay lock --clusters 3` on the simulated fleet of `splay up`, R3 was 0.78 against a chance of 0.17, and the cohort was "within chance". It was scattered all the same.

**Cause.** A cohort was shown as locked only if its draw had six times the variance of chance. Clusters partly cancel, and three of them give under three times.

**Fix.** It is also shown as locked if an order parameter is 3.5 times chance, and the variance is above chance. Random phases give such an order in about one look in 10,000. Asking for twice the variance as well showed the lock for one second only. The planner's decisions do not use the new test. Clusters that swing less than random phases would are still not called a lock.

**Test.** `TestThreeClustersShowAsALock` in `up`.
