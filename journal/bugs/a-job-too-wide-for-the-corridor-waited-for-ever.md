# A job that was too wide for the corridor waited for ever

**Found by** a developer (a model), as a remainder of [an earlier fix](jobs-started-on-loans-that-no-corridor-could-make.md). The job neither ran nor was refused, and the simulator's verdict excused that.

**Cause.** Only the leader knew the corridor's width, and only the state refuses a job.

**Fix.** On an empty site the width depends only on the operator's limits, so the state now works it out by the same formula. Such a job is refused as it is submitted. One that was queued before the site was sealed fails after the usual day of grace. The verdict now accepts that refusal, and calls the wait a breach unless the cap has been lowered.

**Cost.** The formula takes every accelerator to be of the cheapest kind, so on a mixed site a job near the edge can still wait.

**Test.** `TestAJobWhoseLoansNeverFitTheCorridorIsRefusedAndAnyOtherStarts`, which is simulated.
