# A job that requeued itself was done

**Found by** an independent tester (a model), on real processes of 0.6.0. A job ran `splay requeue $SPLAY_JOB` and exited, as Slurm's jobs do. It was told that it would be queued again, and was `done`, or `failed` if it exited with 1.

**Cause.** An order counted only if it had cut some task short. The stop takes about 100 ms to reach the supervisor, and the command had gone by then.

**Fix.** From format 6, a command's own end under a requeue is a fact, and the requeue holds unless both the end's date and its length show that it came first. See [the design](../one-outcome-from-facts.md).

**Cost.** A job that had finished up to a second before a requeue runs again, as the user was told that it would.

**Tests.** `TestAJobThatRequeuesItselfAndExitsAtOnceIsQueuedAgain` and `TestEveryStoryOfThreeRanksHasOneTrueOutcome`.
