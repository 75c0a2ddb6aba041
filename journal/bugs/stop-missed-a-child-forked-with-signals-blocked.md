# A stop missed a child that was forked with signals blocked

**Found by** a developer (a model), when `TestAStopReachesAJobThatKeepsMakingGroups` failed once under load and then passed 125 times. The first guess was that the task had not frozen within its 200 ms. That was wrong: none of 982 freezes of the same loop took so long.

**Cause.** A shell blocks every signal, forks, and unblocks them. A task can freeze between the first two steps, and two of those 982 freezes found a process just back from changing its mask. The shell's SIGTERM then waits, its child is born with none, and the child runs until SIGKILL.

**Fix.** A stop thaws the task and freezes it again until no process that can fork blocks every signal, in `runner/masked.go`. A second round of signals was not taken, since it could not tell that child from one which a handler starts to save a checkpoint.

**Cost.** A task with a process that blocks every signal for good gets its SIGTERM a second later, unless it has expired. A tester (a model) showed that this first moved its time limit too, so at the limit that second comes out of its grace. The next tester showed a checkpoint lost to that, beside a helper that slept with its signals blocked. A process that is asleep as the stop comes is therefore not waited for, and only one that computes with them blocked costs the second. That mend at first missed the very case, a helper in `sigwait`, whose signals show as blocked only while it is frozen. It is now known by its system call.

**Test.** `TestAStopReachesAChildThatIsForkedWithSignalsBlocked` holds a shell at that step. `TestAProcessThatBlocksEverySignalDoesNotMoveATimeLimit` and `TestAHelperThatSleepsWithEverySignalBlockedCostsNoGrace` show the two later faults.
