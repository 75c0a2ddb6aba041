# A stop missed a process that was making its own group

**Found by** an independent tester (a model), who tried to break [the fix of the lost SIGTERM](stop-at-start-lost-its-sigterm.md). Of 4,029 jobs that were cancelled as they started `timeout` or `setsid`, 8 ran on with no signal. Before that fix, 74 of 973 did.

**Cause.** The supervisor listed the task's processes once. A child that was forked after the list, and left its parent's group before the signal, was in no group that got it. The signal that is repeated at the exec also went only to the command's own group, though on a busy node it comes late. With only the first mended, 23 of 6,845 jobs still ran on.

**Fix.** The supervisor lists them again after either signal, and signals the groups that it has not yet. It leaves out the processes whose ids were given out after the signal, since a handler may have started them to save a checkpoint.

**Cost.** One more search of the machine's processes at each task's end.

**Still open.** On busy processors, 1 of 6,417 jobs still ran on. The likeliest cause is a child that is forked, and makes its group, while the supervisor is held up between its look at the latest id and the signal. Such a child cannot be told from one that a handler starts, which it would be worse to signal. Stopping every group first would close the gap, but a job's shells would see their children stop. A kernel built without `ns_last_pid` gets no second list.

**Tests.** `TestAStopReachesAGroupThatWasMadeMeanwhileButNotAHandlers`, and `TestAStopReachesAGroupThatIsMadeAtThatInstant`, which is expected to fail now and then.
