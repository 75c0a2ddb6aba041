# Cards kept their limits when signals stopped every process of a node

**Found by** a model that read the source, and shown on real processes with stand-in cards. The agent, the guard, the backstop and the tasks' supervisors were all sent SIGSTOP.

**Wrong guess.** [An earlier proof](cards-kept-their-limits-when-three-processes-froze.md#the-limit-that-is-left) was taken to cover this. But the kernel still runs, and its timers can send any signal.

**Fix.** The backstop keeps a timer of the kernel's at its deadline, which sends it SIGCONT.

**Cost.** It makes one more system call at each renewal.

**What is left.** No signal resumes a process that a frozen cgroup or a debugger holds, or one on a machine that hangs. The proof covers those, and `TestStandInCardsAreFlooredWhenNoProcessCanBeResumed` shows it.

**Tests.** `TestStandInCardsAreFlooredWhenNoProcessIsLeftToRun`. The test of the supervisors now holds the backstop as a debugger would, or the timer would pass it for them.
