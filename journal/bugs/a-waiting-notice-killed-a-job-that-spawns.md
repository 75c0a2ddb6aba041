# The notice killed a job that had no handler and spawned many programs

**How it showed.** An independent tester (a model), who was sent to break the fixes of 0.7.0, ran Python jobs that call `subprocess` in a loop inside their notice. Eleven of 13 failed with 138. 0.6.0 killed 4 of 6.

**The cause.** A blocked signal was taken for a thread that waits for it. Python blocks every signal around each spawn. The first mend looked twice, 10 ms apart, but the signal is now tried every second, so two looks soon met two spawns.

**The fix.** A process that blocks only some signals has asked for them. One that blocks all is signalled only if a thread sleeps in `sigwait`, or it has a `signalfd`. The second look is gone.

**The cost.** A program that blocks every signal and polls for them gets no notice.

**The test.** `TestAProgramThatBlocksEverySignalHasNotAskedForAny`.
