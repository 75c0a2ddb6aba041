# A floor that the agent had not ordered was taken for an exchange

**Found by** a developer (a model). `TestAFrozenOrKilledGuardIsReplaced` failed once in 30 runs on a busy machine. The figures are of simulated accelerators.

**How it showed.** On two nodes whose guards were frozen and later killed, the limits went from just above the floor to the peak for a moment, and were then held at the floor for up to 1.7 s. That happened in 90 of 98 runs on crowded cores. The test fails if its second fault meets nodes that are at their floors. The cap held.

**Cause.** The agent's driver floors the node while a guard is late or gone, and the model of each job's rhythm was not told. It saw the draw fall under an unchanged limit, so it learnt that the job swings, and that a draw near the floor means an exchange. The leveller then believed that every job was at rest, and that the level made no difference. The false swing also went into U. A lease that ended did the same, since the guard begins to floor the node before the agent counts the lease as over.

**Fix.** The driver tells the agent when it sets the floor. The model then has the floor as the limit in force, until a guard has taken the latest order, and likewise from the instant that the guard begins to floor the node for its lease. The draw overshot in none of 42 runs, and no steady job had a swing after a lapse in 14.

**Cost.** None. At first the end of a task, which clears the order's expiry so that it is sent again, was taken for the end of a lease. An independent tester (a model) found that, and `TestATasksEndIsNoFloorForTheOthers` covers it.

**Tests.** `TestAFloorThatTheDriverSetsIsNoSwingOfTheJobs`, `TestTheFloorAtALeasesEndIsNoSwingOfTheJobs` and `TestAKeeperFloorsForALateGuardWithoutEndingIt`. The test that failed is unchanged.
