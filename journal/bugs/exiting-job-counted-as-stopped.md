# A command that was already exiting counted as stopped

**Found by** an independent tester (a model), with no fault. A job with 3 GB of memory called `exit(0)` just before a preemption reached its node. It got no signal, and was run again, 16 times out of 16. At a time limit it failed with exit code 0. With tiny jobs on busy cores, 4 of 228 preemptions ran a finished job again.

**Cause.** When an order came, the supervisor took the command for ended only if it was a zombie with one thread. A process is not that until the kernel has freed its memory and closed its files, though no signal reaches it from the moment that it exits. The look also came before the search of all processes that precedes the signal, so a command that exited during the search was wrong too. That can explain the tiny jobs.

**Fix.** The supervisor searches first, then looks at the command, and then signals the command's group before any other. A command has ended if each of its threads is exiting, is dying of a signal (a core dump included), or has a SIGKILL pending, which is how the kernel ends the other threads of a process that exits. It then keeps its own result.

**Not chosen.** Only widening the old look would have had the supervisor wait for the exit before it signals anything. An exit can wait for another process of the task, such as one that serves its files, so the rest would have outlived a stop or a deadline. They get the signal and the kill as ordered. A look after the signal would take a command that obeys it quickly with `exit(0)` for done, and its remaining work would never run.

**Cost.** None that was measured. A stop and an exit that are simultaneous count as a stop: the kernel does not say whether a signal that was sent as a process entered `exit` came first.

**Tests.** `TestACommandThatIsStillExitingWhenItIsStoppedKeepsItsResult` in `runner`. `TestACommandThatExitsAsItIsToldToStopKeepsItsResult` called a function that no longer makes this decision, and now runs a real supervisor.

The tester's two cases pass on real processes. In 400 more preemptions of tiny jobs on busy cores, 149 jobs ended with no signal, and none of them ran again. The other 251 each took the signal, 5 of them between their last write and their exit.

## A command with only short threads was taken for ended

Another independent tester (a model) preempted a command whose main thread had left, and whose work passed from one short thread to the next. In 33 of 400 preemptions it was recorded as done, with its work unfinished. Each listed thread had gone by the time that it was looked at, and counted as ending. The supervisor now also reads the kernel's count of threads, which is exact, and needs that many to be ending both before and after. If it cannot tell, the command counts as stopped. The test is `TestACommandWhoseThreadsComeAndGoIsNotExiting`.
