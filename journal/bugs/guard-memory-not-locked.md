# The guard's and the backstop's memory was not locked

**Found by** an independent tester (a model), as a lead from reading the code. Nobody has reproduced a late floor from it.

**Cause.** When memory is short, the kernel drops pages of code, and first those of a process that sleeps, as the backstop does. If the disk has stalled too, the process freezes just when it is to floor the node.

**Fix.** Once it has opened the driver, each locks what it has mapped, and reads in all of its program and libraries.

**Tried.** A plain `mlockall(MCL_CURRENT)` filled in the threads' stacks, which took 129 MB in each process against 6 MB now, and would grow with `ulimit -s`. `MCL_ONFAULT` alone misses the code that the backstop has yet to run. `MCL_FUTURE` was left out, since under a finite limit it makes later allocations fail, which aborts a Go program. So heap that is added later can still be swapped out on a node that has swap.

**Cost.** About 32 MB of shared pages and 6 MB in each process stay in memory, with the stand-in driver.

**Test.** `TestTheKeepersOfStandInCardsNeedNoDiskForTheirCode` in `test/e2e`.
