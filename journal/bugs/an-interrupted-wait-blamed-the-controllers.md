# An interrupted wait blamed the controllers

**Found by** an independent tester (a model). On SIGTERM, `splay submit --wait` said "no controller answered", though all were up.

**Cause.** The client hangs up in the same way when its caller gives up as when its time is over, and worded both as an outage.

**Fix.** Any call that its caller cancels now says that it was interrupted. A change keeps what a controller has said of it, and whether its outcome is unknown. The first fix took only plain reads, and a second tester (a model) showed the same words for backups and changes.

**Tests.** `TestAnInterruptedWaitBlamesNoController` and `TestAnInterruptedChangeOrBackupBlamesNoController`.
