# Jobs started on loans that no corridor could make

**Found by** a developer (a model), in simulation. A job that needed 2.2 kW above its node's allocation started under a budget of 1.5 kW, and ran under the least level.

**Cause.** Admission counted on all the watts under a cap. On a sealed site a loan also needs as much of the corridor's width.

**Fix.** The leader tells admission that width, and the ordinary jobs' needs under each cap are held to what it can lend. Other schedulers' reservations go by the same figure. The job's reason names the corridor and the two ways out.

**Cost.** Such a site runs fewer jobs, and one that alone needs too much waits until a limit is widened. The sum takes a cap's accelerators to be alike, and a protected job that starts later lowers the others' allocations without being asked.

**Tests.** `TestAJobHasTheLeastLevelInACorridorThatIsNarrowerThanItsLoans` and `TestOnlyTheJobsThatACorridorCanLendToStart`, which were seen to fail without the fix.
