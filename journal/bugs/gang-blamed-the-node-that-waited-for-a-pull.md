# A gang blamed the node that waited for a pull

**Found by** an independent tester (a model), on real processes. 0.6.0 has it too.

One node of a gang failed to pull after two minutes. The job was queued again with "node n2 never started its task", which named the sound node, and went back to the bad one.

**Cause.** A node that has its image claims no task until all have. Its task thus ended unstarted long after the attempt began, which counts as its node's fault and outranks a failure.

**Fix.** No node is late in an attempt with a failed pull.

**Cost.** One stored field, `PullFailed`, so that logs of format 5 replay as they first ran. A gang whose image is missing now fails where it was queued again.

**Test.** `TestAGangAnswersForThePullThatFailedAndNotForThePeerThatWaited`.
