# A passing fault of the prolog held the queue

**How it showed.** An independent tester (a model) found this while trying to break [an earlier fix](one-user-set-nodes-aside.md). Jobs did not start once the prolog passed again.

**The cause.** Six failed prologs held a job until somebody released it. A fault of a few minutes gave every queued job six, since the nodes that stayed open tried one after another.

**The fix.** A job waits at most a minute between tries, and is held only after about a day of them. Holding it sooner on evidence that other jobs pass was considered. An idle site gives no such evidence, so the long bound would be needed anyway.

**The cost.** A job for which no prolog passes has nodes set aside, within its user's bound, for that day.

**The test.** `TestAJobStartsSoonAfterEveryPrologHasFailedForAnHour`.
