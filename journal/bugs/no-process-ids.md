# A job that took every process id broke the cap and killed other jobs

**Found by** an independent tester (a model), on real processes in a namespace with 600 process ids.

**How it showed.** A job forked until no id was left, and the driver then paused for half a second. The agent, the guard and the backstop all aborted with `pthread_create failed`, and the cards stayed at 700 W under a cut that was said to be in force (6 runs of 7). With the leak alone, 11 of 18 jobs of another user lost their tasks and ran again.

**Cause.** Go makes a thread whenever all that it has are blocked, and aborts if it cannot. The backstop idled with 8 threads, and wanted one more for each card just as it was to act. A supervisor did the same when a write blocked, and its death kills its task. Nothing bounded a task's processes either.

**Fix.** There are two parts.

- The agent, the guard, the backstop, the supervisor and the warden make their threads as they start (package `threads`). This holds whoever takes the ids, Slurm's jobs included. With this part alone, the first case passed 6 runs of 6 and the second 3 of 3. The leak in those runs was changed so that its children sleep, and the first case still failed with it before the fix.
- A task gets a soft `RLIMIT_NPROC` of three quarters of what there is, so that other users' jobs can still fork and new tasks can start.

**Cost.** A node of eight cards has about 120 more sleeping threads, and each task about 10. One account can run a quarter fewer threads unless it raises its limit.

**Not chosen.** `pids.max` on the tasks' parent group would bound all users together. But it needs that controller in version 2, which this machine does not offer, so it could not be tested. It also lets one user's leak stop every other user's forks. A hard limit would break scripts that call `ulimit -u`.

**What is left.** Two leaking accounts can still take every id. Running tasks and the floor then hold, but a task that starts just then fails or is lost, and a daemon that dies cannot be replaced until ids are free. An agent with more calls blocked on its disk than it has threads still aborts then, and its guard floors the node.

**Tests.** `TestFlooringSlowStandInCardsTakesNoNewThread` in `test/e2e`, and `TestARunningTasksKeepersTakeNoNewThread` and `TestATaskCannotTakeEveryProcessID` in `runner`. Each fails without its part. They count threads, so that no test uses up a machine's ids.

**Since then.** [Containment by cgroups](../containment-by-cgroups.md) ended what is open here, on nodes that have them.
