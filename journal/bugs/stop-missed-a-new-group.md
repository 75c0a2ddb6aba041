# A stop misses a process that is making its own group

**Found by** an independent tester (a model), who tried to break [the fix of the lost SIGTERM](stop-at-start-lost-its-sigterm.md). Of 4,029 jobs that were cancelled as they started `timeout` or `setsid`, 8 ran on with no signal. Before that fix, 74 of 973 did.

**Cause.** The supervisor lists the task's processes once. A child that is forked after the list, and leaves its parent's group before the signal, is in no group that gets it. The signal that is repeated at the exec also went only to the command's own group, though on a busy node it comes late.

**Fix, of the second cause only.** The repeated signal goes to every group of the task.

**Tried and undone.** The supervisor listed the processes again after the signal, and signalled the new groups of those whose ids were older than the signal. With both changes, 1 of 6,417 jobs ran on. But another tester (a model) showed that a handler such as `trap 'exec timeout 20 ./save' TERM` keeps its old id in a new group, and so got a second signal, which ended its checkpoint 24 times of 24. That is worse than the first bug. With the second list gone, it still happened about one time in ten, since each process's group was looked up only after the earlier groups had been signalled. All are now looked up first.

**Not chosen.** Stopping every group before the signal would close the gap, but a job's shells would see their children stop.

**Tests.** `TestAHandlerThatMakesAGroupGetsNoSecondSIGTERM`, and `TestAStopReachesAGroupThatIsMadeAtThatInstant`, which is expected to fail now and then.

**Since then.** [Containment by cgroups](../containment-by-cgroups.md) ended what is open here, on nodes that have them.
