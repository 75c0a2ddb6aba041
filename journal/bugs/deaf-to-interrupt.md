# Commands that read standard input ignored Ctrl-C

An independent tester (a model) interrupted `splay submit -` and `splay analyze -` at a terminal, and neither ended. The program catches the signals and cancels a context, which a read of a terminal or a pipe does not heed. A blocked write and a long analysis had the same fault.

A command that leaves nothing to clean up now gets a second after an interrupt, and is then abandoned with exit code 130. Restoring the default action after the first signal was not chosen, because a second signal would then cut a daemon's orderly stop short.

`TestAnInterruptEndsACommandThatWaitsForInput` shows it.
