# A flood of hook lines still floored a crowded node

**Found by** a developer (a model), after the case of [the first flood](hook-flood.md) failed once on a busy machine.

**How it showed.** Four nodes shared three busy processors. On each, six jobs wrote `exchange` on 128 connections each. Another user's cards were at their floor in 209 to 393 of 400 looks, in 8 runs of 8. With jobs that merely spun, 4 runs of 4 passed.

**Cause.** The lines were bounded, but each one over the allowance cost a timer, a wake-up and a poll, and every seventh a read. The agent took 31% of a processor, and a process that busy waits its turn behind the jobs. The guard was logged as late, though it runs in real time, since the agent was late to read its answers.

**Fix.** A connection that is over its job's allowance, and has lines piled up, waits once for 25 lines, and reads 4 KiB at a time. The allowance is the same. The same 8 runs then passed.

With 50 lines to a wait, the agent took 12% of a processor, and 6 runs of 8 passed, with at most 27 looks at the floor. With other clusters on those processors too, the final form failed 4 runs of 4. So crowding can still cost a node a lease now and then, which is the open bug in [the entry on starving](jobs-starved-the-guard.md).

At first every connection over the allowance waited for 25 lines. An independent tester (a model) showed that 32 processes with steps of 4 ms then waited over 100 ms for a reply, and the Python hook gave up. Such processes have no lines piled up, so they now wait for one line at a time, as before.

**Cost.** 4 KiB for each connection.

**Tests.** `TestAFloodOfLinesSeldomWakesTheAgent` and `TestProcessesThatAwaitTheirRepliesAreNotKeptWaitingLong`.
