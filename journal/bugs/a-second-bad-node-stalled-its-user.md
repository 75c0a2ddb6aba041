# A second bad node stalled its user's whole queue

**How it showed.** An independent tester (a model) found this on real processes, while trying to break [an earlier fix](failed-epilogs-set-every-node-aside.md). Two of five nodes failed their prolog. The second showed no fault, and the three sound ones ran 12 one-second jobs in 50 s.

**The cause.** A failure past the user's bound paused that user on every node, and left no record on the node that had failed. So it was chosen again after each pause.

**The fix.** Such a failure sets the node aside for that user alone, and `splay nodes` says so. The time doubles as any time aside does, but only up to a minute after a prolog. A job that cannot do without such nodes holds nobody back. A second user's failure in that time sets the node aside for everybody.

**The cost.** Format 4 stores this with the node. The user waits at least 30 s for the node, where it was 15 s. Two users whose jobs both fail every script can have every node set aside.

**The tests.** `TestAUserKeepsTheSoundNodesBesideTwoThatFailTheirPrologs`, `TestABarDoublesUntilASecondUserHasTheNodeSetAside`.
