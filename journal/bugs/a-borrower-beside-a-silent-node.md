# Beside a silent node a borrower was never queued again

**Found by** an independent tester (a model), on real processes with mock cards. Both jobs ran at 306 W, under a least level of 350 W.

**Cause.** Admission takes the silent nodes' peaks off the headroom. The state marks and recalls borrowers, and cannot know who is silent.

**Fix.** The leader puts what it keeps for silent nodes in the entries that start jobs or store measurements.

**Cost.** More borrowers are queued again while a node is silent.

**Test.** `TestABorrowerIsQueuedAgainBesideASilentNode`, which was seen to fail without the fix.
