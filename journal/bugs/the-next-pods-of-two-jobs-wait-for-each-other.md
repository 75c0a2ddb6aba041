# Open: the next pods of two Jobs wait for each other

**Found by** an independent tester (a model), beneath a real Kubernetes and Kueue. The mutual wait came with 4e61145a. Before that both pods went at once, and the large one could lose its node in the same way.

**Cause.** Each gang counts the other's pod as on its way, though both are held back. Only the clock breaks the tie, and it does so against the earlier gang.

No fix was tried. A gang that is held back should cost nothing to one that is ahead of it in the line.

**Test.** `TestTheNextPodsOfTwoJobsDoNotWaitForEachOther` is expected to fail.
