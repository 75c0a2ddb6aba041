# A gang's time limit was taken for a rank's failure

**Found by** an independent tester (a model), on real processes. It was a regression from [letting a failure stand](gang-failure-overruled.md).

**How it showed.** The only controller restarted during a gang's run. At the limit one rank was stopped, and its peer exited with code 1. The job was retried, and the peer's node was blamed.

**Cause.** The failure was compared with the controllers' count of the limit, which skips the time across a restart. Supervisors skip nothing, so a failure at their limit seemed to come before it.

**Fix.** A failure stands only if it is before the limit by both counts: the controllers', and the one from the start of the attempt's running time.

**Cost.** The second count can begin up to 3 s before the first command, or more if that was held up, and it includes a wrong step of the clock. A failure within that much of the limit may be put down to the limit, as every failure that was heard late once was.

**What is left.** If the clock also falls behind at the restart by more than the supervisors' slack of 1 s, both counts are short. This was not tried.

**Test.** `TestAFailureAtAPeersLimitIsNotTheCauseThoughTheControllersSkippedTime`.
