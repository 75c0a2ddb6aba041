# An interrupted wait blamed the controllers

**Found by** an independent tester (a model). On SIGTERM, `splay submit --wait` said "no controller answered", though all were up.

**Cause.** The client hangs up in the same way when its caller gives up as when its time is over, and worded both as an outage.

**Fix.** Any read that its caller cancels now says that it was interrupted. A change keeps its wording, since it has been given time to finish.

**Test.** `TestAnInterruptedWaitBlamesNoController`.
