# A start that was held up after its claim counted as running time

**Found by** an independent tester (a model), on real processes. The bug is fixed for an attempt that has ended, and is open while it runs.

**How it showed.** A node's disk held up a task for 12 s after its claim. The command ran for 1 s, and the job was shown to have run for 13 s.

**Cause.** Only a first claim that came late moved the job's start time.

**Fix.** A task's status says how long its command lasted. When every task of an attempt has said so, the start time moves to the earliest beginning, if that is over 3 s later. The field waits for format 2, and an entry without it is applied as before.

**Not chosen.** Moving the start at each repeat of a claim would correct a running job too. But a command waits only 2 s for a repeat, and repeats go on after it has begun, so an outage of the controllers would take all of its length from the running time. That error is larger and needs only a plain outage. This was reasoned and not built. A report of progress from each command that began late, as a timed gang's ranks make, is left to try.

**Cost.** A few bytes in each status.

**Tests.** `TestAnEndedJobRanFromWhenItsFirstCommandBegan` and `TestAnEndedTaskSaysHowLongItLasted`. `TestARunningJobCountsFromItsHeldUpCommand` is expected to fail.
