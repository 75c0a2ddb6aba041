# A wrapper that was seen as it exited brought its trainer a second SIGTERM

**How it showed.** `TestATrainerThatCannotBeTracedGetsOneSignalFromEveryWrapper` failed once, for a script with job control, on a machine with twice as many runnable processes as cores. The trainer quit on a second signal about when its wrapper exited. It did not fail in 120 more runs.

**Wrong guesses.** One was that the shell had been taken for waiting just as it collected its `sleep`. That needs two rare reads in a row.

**The cause, which was found by reading and not reproduced.** A command that is exiting can still have its children, and splay signals them in case the exit waits for one. That path did not ask whether a child was one that cannot be traced, and so may have had the signal already. The path for orphans does. The code was the same in 0.6.0.

**The fix.** Such a child is signalled late, as an orphan is.

**The test.** `TestAnExitingWrappersProgramThatMayHaveHadTheSignalGetsNoOtherAtOnce` calls that path by itself, since no test can hold a command in its exit with its children.
