# A slow disk failed a job with `--requeue-after` on a node that was in touch

**Found by** an independent tester (a model), on real processes.

**How it showed.** Each sync on a site's only node took 1.5 s. A job with `--requeue-after 10s` was lost six times and failed without running. Its log said that the node had had no word from the controllers, which was false.

**Cause.** A task's first deadline counted from the fetch of its command, and renewals began only once a supervisor had the command. A start that took over half of the span had spent the deadline by then.

**Fix.** A start that has taken longer than the time between two renewals asks for a renewal after its last write to the disk. It is the question that a running task asks, so the new deadline also counts from before an answer that the attempt is not abandoned. With no such answer the first deadline stands, and two attempts still cannot run at once.

**Cost.** A slow start makes one more call, for which it waits at most 2 s.

**Tests.** `TestATaskThatIsHeldUpOnANodeInTouchGetsANewDeadline` shows the bug. `TestATaskThatIsAbandonedWhileHeldUpGetsNoNewDeadline` and `TestATaskThatIsHeldUpPastItsDeadlineNeverBegins` bound the fix.
