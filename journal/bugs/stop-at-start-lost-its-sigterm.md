# A stop that came as a task started could lose its SIGTERM

**Found by** an independent tester (a model), in plain use on a busy machine. Of 1,566 jobs that were cancelled within 150 ms of their start, 3 got no signal and ran on. None of 1,741 did when the command had begun first. Such a command kept its accelerators for the whole grace period, and was then killed unwarned. If it finished in that time it still counted as stopped: in the tester's record, a job that had exited with 0 was run again.

**Cause.** The supervisor sent SIGTERM once. Until it becomes the command, the supervisor's child is a Go program that catches that signal. `enter` resets the handlers and then looks at its context, but a signal that was caught reaches the context only through another goroutine, which may not have run yet. Go's handler may also take the signal on a thread that the exec then ends.

The same loss had a second cause. The supervisor listed the task's processes and then signalled each, so one that was forked in between got nothing, and ran until the grace period ended. A shell that has just begun is likely to be forking.

**Fix.** If the child's ready pipe is still open when the signal goes out, the supervisor sends it again once the pipe closes, which is at the exec. The signal now goes to each of the task's process groups, which a fork cannot outrun.

**Not chosen.** Repeating the signal always would make many programs quit at once, without saving. Sending it only after the exec would leave a child that waits for a dead file server in place for the whole grace period.

**Cost.** If the supervisor loses its processor between its look at the pipe and the signal, a command that is a few milliseconds old can get two signals.

**Tests.** `TestAStopThatComesAsACommandBeginsSendsItSIGTERM`, `TestAStopReachesAProcessThatIsForkedMeanwhile` and `TestACommandThatHasBegunGetsOneSIGTERM` in `runner`. The tester's case passes on real processes.
