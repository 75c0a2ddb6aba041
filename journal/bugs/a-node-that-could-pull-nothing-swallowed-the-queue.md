# A node that could pull no image swallowed the queue

**Found by** an independent tester (a model), on real processes. One node of four had a read-only cache. It failed each job with an image in a fraction of a second, so it was always free, and 24 of two users' 30 jobs failed on it, in two runs of two. A full disk, a missing route or a missing authority has the same effect. The admitter ignored every failure that named an image's fault, so that a missing image could set no node aside.

**Fix.** Such failures now make a run of their own on each node. From the third, each user whose job fails there keeps off the node for ten minutes, or until a job with an image succeeds there. The same trial then lost 4. `TestANodeThatCanPullNoImageDoesNotSwallowTheQueue` lost 57 simulated jobs of 60 before, and may lose 5. `TestMissingImagesSetNoNodeAsideAndCostOthersNone` holds the other side.

Setting the node aside for the faults that look like its own was rejected, since none is surely so. An image that is too large and a disk that is too full give one fault, and so do a registry that is down and a node that cannot reach it. The price is that each user still loses a few jobs there every ten minutes, and no alert names the node.
