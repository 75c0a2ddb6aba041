# A preemption during another stop's notice brought no signal

**Found by** an independent tester (a model), on real processes of 0.6.0. A job had its USR1 for the time limit, saved, and worked on. It was preempted 10 s later, and got only SIGTERM.

**Cause.** The supervisor sent one signal at the most while any notice stood.

**Fix.** It remembers which stop the signal was for. A stop with another cause brings another, and so does a shedding that comes over 5 s sooner than was announced.

**Cost.** A job may get its signal while it is still saving for the first.

**Tests.** `TestAStopThatOvertakesAnotherBringsASecondSignal`.
