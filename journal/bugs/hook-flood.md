# One user's hook lines floored a node

Found by an independent tester (a model). Six jobs that wrote `exchange` on 128 connections each kept another user's cards at their floor for 37 to 89% of the time. The same tester found that a job with fast steps was given no turn for its checkpoint.

**Cause.** Only the steps that reach the agent's loop were bounded. Reading the lines was not, and took all of the agent's processors. Steps and turns also drew on one allowance.

**Fix.** The agent reads 5,000 of a job's lines a second and takes 1,000 connections a second. What a job leaves unread over its allowance is dropped once it has hung up, or ended jobs would pile up. Turns have an allowance of their own. A job of eight processes that marks steps shorter than about 3 ms is slowed to that.

**Tests.** `TestAJobsLinesAreReadNoFasterThanItsAllowance` and `TestFastStepsDoNotCostAJobItsTurn`.
