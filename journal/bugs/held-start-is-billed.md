# A job was billed for the time before its command began

**Found by** an independent tester (a model), on real processes with simulated accelerators.

**How it showed.** A node could not reach the API for 25 s, which held up a job's start. The job showed a running time of 1.2 s and a bill of 14.9 kJ, though its accelerators can draw only 7 kJ in that time.

**Cause.** The job's start time moves to its command's, but its meter counted from the assignment, and so took in what the idle accelerators drew meanwhile. It is the mirror of [a bill that ran past the end](stalled-disk-billed-past-the-end.md).

**Fix.** At each reading the agent asks the runner whether the task is still waiting to be handed to its supervisor, and counts nothing if so. Adopted jobs, and tasks that an earlier agent began, count at once. Nothing could be taken off afterwards, since a bill never falls.

**A wrong first version.** On simulated accelerators the runner is given each task that the API has yet to describe, and loses it again if it has no command. Such a task waited for ever in the runner's eyes, and would have been billed nothing. So only a task of the runner's latest list can wait.

**Cost.** One lock for each reading. An attempt that never starts is billed nothing, though it held its accelerators.

**Tests.** `TestATaskIsNotBilledWhileItsStartIsHeldUp` in `agentd`, and `TestATaskWaitsOnlyUntilItsCommandBegins` and `TestATaskThatIsTakenFromTheRunnerDoesNotWait` in `runner`.
