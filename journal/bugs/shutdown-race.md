# A clean reboot made tasks done or failed

Found by an independent tester (a model).

A shutdown sends SIGTERM to every process at once. About one task in ten was then recorded as failed with 143, or as done if it saved a checkpoint and exited with 0, and did not run again.
The supervisor waited for the command's exit and for its own signal in one `select`, and Go hands over a signal through two goroutines, so the exit could win.

After the command exits, the supervisor now looks for a signal of its own five times, 10 ms apart, before it believes the exit. Each task ends 50 ms later for that.
Blocking SIGTERM and asking the kernel whether it is pending would need no wait, but the Go runtime unblocks that signal in its threads.

The opposite race is closed too. A command that has already exited when the order to stop arrives keeps its own result. A stop is also drafted on the disk at once, so a reboot during the grace period does not turn it into a loss.

`TestACommandThatAShutdownEndsIsLost` and `TestACommandThatExitsAsItIsToldToStopKeepsItsResult` show both.
