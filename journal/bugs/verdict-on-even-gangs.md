# A run's verdict blamed an even gang's placement

**Found by** an independent tester (a model), with `splay sim`. A job of 10 accelerators on nodes of 4 got five nodes where three would do, and the verdict called that broken.

**Cause.** A gang with equal parts may take half as many nodes again as the fewest, rounded up, as the manual of c5e4e74 says. The verdict did not round, and the manual had lost those words.

**Fix.** The verdict rounds up for such gangs alone, and the manual says so again.

**Test.** Two rows of `TestEachCheckCanFailAndEachExcuseHolds`, on both sides of the bound.
