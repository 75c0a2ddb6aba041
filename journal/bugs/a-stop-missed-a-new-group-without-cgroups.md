# Without cgroups, a stop missed a process that had just made its own group

**Found by** a reviewer (a model), who saw that its test was skipped on such nodes.

**How it showed.** The process got no SIGTERM, and was killed when the grace period ended.

**Cause.** Nothing kept the task from forking between the listing of its processes and the signal.

**Fix.** The supervisor stops the processes with SIGSTOP until it finds no more, signals them, and continues them. Parents are stopped first and continued last, so that a shell with job control never finds a child stopped.

**Cost.** The processes get a SIGCONT, and some of their system calls return `EINTR`.

**Tests.** `TestAStopReachesEveryNewGroupWithoutCgroups`, which was seen to fail without the fix, and `TestAShellWithJobControlDoesNotSeeItsTaskPaused`.
