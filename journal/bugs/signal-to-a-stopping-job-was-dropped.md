# A signal to a stopping job was acknowledged and dropped

**Found by** an independent tester (a model), on real processes of 0.6.0. During a grace period `splay signal` succeeded and left an event, and the command never got the signal.

**Cause.** The supervisor passed signals on only in the loop that waits for a stop.

**Fix.** A goroutine of its own passes them on until the task has no process. If SIGTERM has ended a wrapper, they go to its orphans' handlers.

**Cost.** One more thread for each supervisor.

**Tests.** `TestASignalByHandReachesATaskThatIsStopping`.
