# A start that was held up after its claim counted as running time

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node's disk held up a task for 12 s after its claim. The command ran for 1 s, and the job was shown to have run for 13 s.

**Cause.** Only a first claim that came late moved the job's start time.

**Fix for an attempt that has ended.** A task's status says how long its command lasted. When every task of an attempt has said so, the start time moves to the earliest beginning, if that is over 3 s later. The field waits for format 2, and an entry without it is applied as before.

**Fix while it runs.** A command that begins 3 s or more after the answer to its claim reports that delay, in `held_s` of `GetTask`. The state keeps each task's first claim and its delay, and moves the start to the earliest sum among the tasks that have claimed. That is never after the first command began, so what judges a time limit can still rely on it. A task that is lost later keeps the corrected start. The agent tries until it is heard, and after one failure keeps the delay on its disk for the next agent. With a start that was held up for 6 s on real processes, the running job's start was within 0.1 s of its command's.

**Not chosen.** Moving the start at each repeat of a claim would correct a running job too. But a command waits only 2 s for a repeat, and repeats go on after it has begun, so an outage of the controllers would take all of its length from the running time. That error is larger and needs only a plain outage. This was reasoned and not built. A report of how long the command has run, as a timed gang's ranks make, would date the start too late if it waited in a paused controller. A delay does not age.

**Cost.** A few bytes in each status, and one call and one entry in the log for each task that was held up. The entry and the claim's two new fields wait for format 2.

**Tests.** `TestAnEndedJobRanFromWhenItsFirstCommandBegan` and `TestAnEndedTaskSaysHowLongItLasted`. For a running job, `TestARunningJobCountsFromItsHeldUpCommand`, `TestAHeldUpRankMovesItsGangsStartNoFurtherThanTheOthersBegan`, `TestAJobStartsWhenItsHeldUpCommandDoes` and `TestACommandThatWasHeldUpSaysSoUntilItIsHeard`.
