# A gang failed when one rank left on its notice

**Found by** an independent tester (a model), on real processes of 0.6.0. A gang's ranks began 2 s apart. Rank 0 saved on notice of the time limit and exited with 0. Rank 1 lost its peer before its own notice, and the job failed for good despite `--on-limit requeue`. A curtailment did the same.

**Cause.** Each supervisor excused a failure only by its own notice. The controllers knew that a peer had yielded, but applied that only to a job that would otherwise be done.

**Fix.** A node reports its task's notice however the task ends. From format 6 a failure that may have followed any rank's notice is put down to it. See [the design](../one-outcome-from-facts.md).

**Cost.** A true failure within the span and the grace before a peer's exit on notice uses no retry.

**Tests.** `TestEveryStoryOfThreeRanksHasOneTrueOutcome` and `TestAFailureLongBeforeAnyNoticeStands`.
