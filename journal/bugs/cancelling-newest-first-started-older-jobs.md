# Cancelling the newest jobs first started older ones

**How it showed.** An independent tester (a model) found this while trying to break [an earlier fix](cancelling-started-jobs.md). Jobs started that the same command had yet to cancel.

**The cause.** That fix assumed that a job waits only for older ones. But a newer job can be running, or be at the front of the queue, while an older one waits for its room. No order of the calls is safe.

**The fix.** `splay cancel` first ends the queued jobs of all its arguments together, by a new field of `CancelJobs`. That field takes the place of the user and the filter, so a controller that does not know it refuses the call, and cannot take it for a wider one. If more than one page of 1,000 is needed, each full page keeps its users' jobs from starting until the last page, or for 10 s.

**The cost.** A command with several arguments makes two more calls. A user's other jobs wait while the pages come.

**What is left.** A job can still start between pages that are over 10 s apart, or if an operator cancels several users' jobs and no page has yet had one of its user's.

**The tests.** `TestTheQueuedJobsOfAllArgumentsAreCancelledFirst`, `TestNoJobOfAUserStartsBetweenThePagesOfACancellation`.
