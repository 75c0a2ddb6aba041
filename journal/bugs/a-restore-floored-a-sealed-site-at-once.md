# A restore floored a sealed site at once

**Found by** an independent tester (a model), on real processes with simulated accelerators. The draw fell to the floors in one step, whatever the grid's limits were.

**Cause.** An agent that hears of a new founding starts afresh from its floor, since its report is taken to mean that it has given up its allocation.

**Fix.** A sealed node now comes down before it joins, and counts meanwhile as one that has not reported. Every grant tells it its part of the limits. It raises its least draws to its limits, waits a window, and lowers both by half of that part. Its guard keeps the least draws for the next agent. The restored cluster allows this in each reply, until any order may need the watts, so no hard limit waits for it.

**Rejected on paper.** To carry the old allocations into the new Book would need it to trust figures that it never gave out.

**Wrong guess.** The first version gave up on a node that still had its lease, which a quick restore leaves it. The test also restored the site before its node had had any order, so it now waits for the corridor.

**Cost.** The confirmation waits for the nodes, or reserves their peaks. They burn ballast meanwhile, and jobs from after the backup run on for that time. The known issues list the nodes that still fall at once.

**Tests.** `TestARestoreKeepsAGridsLimit`, which was seen to fail without the fix, and `TestAnOrderAfterARestoreWaitsForNoGridsLimit`.
