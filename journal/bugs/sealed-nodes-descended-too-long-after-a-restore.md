# Sealed nodes descended for too long after a restore

**Found by** an independent tester (a model), on real processes with simulated accelerators. Both faults came with the descent in steps. A site drew 60 kW for minutes under an order of 40 kW, or under a rack of 40 kW that the restore's own wiring gave. And after the release, a healthy node that was still coming down was fenced with its job.

**Cause.** An order hurried the nodes only if it was under the backup's cap, which says nothing of what they hold. The restore's wiring and a meter's findings hurried nobody. A node that descends does not report, so it counted as silent.

**Fix.** The nodes fall at once for any cap, a wiring other than the backup's, more other load on a meter, and the release. Silence counts toward fencing only from the release.

**Rejected on paper.** To spare a node that calls would keep the grid's limit, but the leader learns of calls only by asking every server, and such a node could still not be told to cancel a job.

**Cost.** Those orders can pass a grid's limit, even if they only raise a cap. A dead node is fenced one `fence_after_s` after the release, and not at once.

**Tests.** `TestWhatHurriesSealedNodesAfterARestore` and `TestMoreOtherLoadHurriesSealedNodesAfterARestore`, which were seen to fail without the fix.

**Left open.** A job with `--requeue-after` is still queued again if its node descends for that long, since its task times itself out. To hurry the site for it would only trade that for a broken limit.
