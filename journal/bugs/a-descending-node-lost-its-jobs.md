# A sealed node that came down after a restore lost its jobs

**Found by** an independent tester (a model), on real processes with simulated accelerators. It came with [the descent in steps](a-restore-floored-a-sealed-site-at-once.md). A job with `--requeue-after` was killed and queued again, and a cancelled job ran on for the whole descent.

**Cause.** Such a node takes no lease and no assignment, so the leader took it for silent and gave its task up.

**Fix.** Its silence now counts only from when it is hurried, as it is before any job can start. Each reply to it also names the tasks that are to stop, and the agent stops those.

**Wrong guess.** An earlier entry said that the task would time itself out anyway. It renews through the API, which answers it throughout.

**Cost.** The jobs of a node that really is dead are queued again one `--requeue-after` after the release at the latest, and not at once. A node that descends is still shown as down, and its cancelled job as stopping.

**Tests.** `TestASealedNodeThatDescendsKeepsAJobThatMayBeRequeued`, which was the expected failure, and `TestACancellationReachesASealedNodeThatDescends`.

**Undone.** The delivery of cancellations in 7478481e was taken out with its test, `TestACancellationReachesASealedNodeThatDescends`, which never passed on real processes. Only the keeping of jobs stands.
