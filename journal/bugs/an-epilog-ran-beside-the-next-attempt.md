# A called-off attempt's epilog ran beside the next attempt

**How it showed.** An independent tester (a model) found this while trying to break [an earlier fix](a-called-off-gang-waited.md). A node came back from silence, and its epilog for attempt 1 ran while attempt 2 began there. An epilog that clears up after a job would kill the new attempt.

**The cause.** The leader now ends a silent node's task without its word. It was that word, which follows the epilog, that kept the accelerators from the next task.

**The fix.** On a node with scripts, a new task waits for every task that is no longer assigned and has not ended. It does not begin if one of their epilogs fails. Keeping the accelerators in the replicated state was rejected, since the job cannot be queued again while it has a task.

**The cost.** Such a task waits for an epilog even if its accelerators are other ones, since a restarted agent does not know which the old task had.

**The tests.** `TestAnAttemptWaitsForTheEpilogOfOneThatWasCalledOff`, `TestNoCommandBeginsAfterTheFailedEpilogOfAnAttemptThatWasCalledOff`.
