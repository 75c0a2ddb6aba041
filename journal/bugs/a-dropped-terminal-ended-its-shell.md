# A dropped login ended a shell's job, and the work in its tmux

**How it showed.** An independent tester (a model) closed the terminal of `splay shell`. In 19 hang-ups of 32 the job was `done`, and the program in its detached tmux was killed.

**The cause.** The client's read of its terminal ended before SIGHUP came. It passed that on as the input's end, for which the supervisor types Ctrl-D.

**The fix.** An input that fails has not ended: the client drops the link instead. A terminal that has hung up reads as an end, so the client then checks that it still is a terminal. The same rule keeps a command from taking part of a broken input for the whole. The input that `nohup` gives cannot be read at all, and counts as empty.

**The cost.** None. A client of 0.6.0 still has the fault, since the supervisor cannot tell its two ends apart.

**The test.** `TestAShellsJobOutlastsTheHangUpOfItsUsersTerminal`, whose client gets no SIGHUP, so that the race always goes the wrong way.
