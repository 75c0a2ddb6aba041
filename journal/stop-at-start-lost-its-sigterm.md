# A stop that comes as a task starts can lose its SIGTERM

This bug is open.

**Found by** an independent tester (a model), in plain use on a busy machine. Of 1,566 jobs that were cancelled within 150 ms of their start, 3 got no signal and ran on. None of 1,741 did when the command had begun first. Such a command keeps its accelerators for the whole grace period, and is then killed unwarned. If it finishes in that time it still counts as stopped: in the tester's record, a job that had exited with 0 was run again.

**Cause.** This comes from reading the code, and was not traced in a real run. `endAll` (`runner/supervise.go`) sends SIGTERM once. Until it becomes the command, the supervisor's child is a Go program that catches that signal. `enter` (`runner/enter.go`) resets the handlers and then looks at its context, but a signal that was caught reaches the context only through another goroutine, which may not have run yet. Go's handler may also take the signal on a thread that the exec then ends.

**The likeliest fix.** If the SIGTERM went out before the child's ready pipe closed, the supervisor sends it again once the pipe has closed, which is at the exec. That covers both ways of losing it. It must not be repeated otherwise, since many programs take a second SIGTERM as an order to quit at once. In a scratch build that simply repeated the signal after half a second, the bug no longer showed in the test. There was no time to write the exact rule and test it on real processes.

**The way out.** None is known. A short `--grace` bounds the delay.

**Test.** `TestAStopThatComesAsACommandBeginsSendsItSIGTERM` in `runner` is expected to fail. It forces the race: the child waits for the signal, and goes on with a context that has not heard of it. So it shows that the supervisor does not make up for a lost signal, and not how often one is lost.
