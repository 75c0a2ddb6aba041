# A trainer that could not be traced got a second SIGTERM under a slow launcher

**Found by** the project's own tests, and listed as a known issue of 0.6.0. A launcher took 3 s to pass SIGTERM on, and exited. Its trainer had a debugger attached, and needed over half of the grace to save. splay signalled it again at half of the grace, and it quit.

**Cause.** The supervisor could not tell whether the launcher had passed the signal on. The journal had ruled out the kernel's tracepoint, because it "needs more privilege than `ptrace`". That was a wrong guess. `ptrace` is refused to root too, by a debugger or by Yama's strictest setting, and neither has any bearing on a tracepoint.

**Fix.** For each process that it cannot trace, the supervisor attaches a BPF program of about 20 instructions to `signal_deliver`, before it signals the wrapper. A process that has taken SIGTERM gets no other. An orphan that has not gets it after a second, and not at half of the grace. The tracepoint `signal_generate` would need no such wait, but names its target only by a pointer into the kernel's memory. To run the launcher and the trainer by turns would need no privilege, but would halve the speed of a trainer that has a helper, and was not tried.

**Cost.** During such a stop, every signal on the node runs that program's first comparison.

**Still open** for an agent that is not root, or a kernel with no BPF on tracepoints: `TestALongSaveUnderASlowLauncherGetsNoSecondSignalWithoutRootOrTracing`.

**Tests.** `TestALongSaveUnderASlowLauncherThatCannotBeTracedGetsNoSecondSignal` and `TestATrainerThatCannotBeTracedIsSignalledAsItsSlowLauncherExits`.
