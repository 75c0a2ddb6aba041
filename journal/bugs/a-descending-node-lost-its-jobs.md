# A sealed node that came down after a restore lost its jobs

**Found by** an independent tester (a model), on real processes with simulated accelerators. It came with [the descent in steps](a-restore-floored-a-sealed-site-at-once.md). A job with `--requeue-after` was killed and queued again, and a cancelled job ran on for the whole descent.

**Cause.** Such a node takes no lease and no assignment, so the leader took it for silent and gave its task up.

**Fix.** Its silence now counts only from when it is hurried, as it is before any job can start. Each reply to it also names the tasks that are to stop, and the agent stops those.

**Wrong guess.** An earlier entry said that the task would time itself out anyway. It renews through the API, which answers it throughout.

**Cost.** The jobs of a node that really is dead are queued again one `--requeue-after` after the release at the latest, and not at once. A cancelled job is shown as stopping until its node reports.

**Tests.** `TestASealedNodeThatDescendsKeepsAJobThatMayBeRequeued`, which was the expected failure, and `TestACancellationReachesASealedNodeThatDescends`.

**Undone, and done again.** The delivery of cancellations was taken out for a while, since its test never passed on real processes. The test's job has no accelerator, and the agent kept no record of such tasks, which was [a bug of its own](shedding-a-job-ended-tasks-with-no-accelerator.md).

**Two more faults.** Such a node was shown as down, which invites its removal. Its state is now unknown until it is hurried. And a tester saw 3 kW burn on after `splay swing ballast off`, which now hurries the nodes too. `TestWhatHurriesSealedNodesAfterARestore` has that case.

**What is left.** An agent that has restarted knows neither its tasks nor its descent, and goes to its floor at once. Its guard's record has enough to rebuild the descent, but not which accelerators have jobs. That was not tried. `TestASealedNodeWhoseAgentRestartsAfterARestoreComesDownInSteps` shows it.
