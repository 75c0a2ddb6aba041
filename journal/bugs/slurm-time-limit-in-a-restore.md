# Slurm's jobs got no time back while a restore held the power

An independent tester (a model) restored a cluster and left its cap unconfirmed. A job ran at the floor for 110 s, and its time limit did not follow.

**Cause.** The hold took a node to be at its floor only if it was silent or no controller answered.

**Fix.** It also asks whether the power is held, and then takes every governed node to be at its floor. That costs one more call every 2 s.

**Test.** `TestJobsGetTheirTimeBackWhileARestoreHoldsThePower`.
