# A task that saved a file each second filled its home's disk

**Found by** an independent tester (a model), on real processes, in 4 runs of 4. It came with 03fc05a8, which kills a task only if it is seen with a file of the home open.

**Cause.** The watch began just after a write had shown, and lasted 250 ms. So it always lay in the pause between two files.

**Fix.** It lasts until the task has written half as much again, for up to a minute. A longer watch for every task was not chosen, since it would more often catch one that writes much elsewhere and a little to its home.

**Cost.** While the disk is nearly full, a suspect's supervisor polls for up to a minute.

**Test.** `TestATaskThatPausesBetweenItsFilesIsSeenFillingItsHome`, which fails without the fix.
