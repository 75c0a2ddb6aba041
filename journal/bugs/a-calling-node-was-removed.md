# A node that called a minority was removed

**How it showed.** An independent tester (a model) found this on real processes. Its job then ran twice at once.

**The cause.** A majority's silence shows only that the node has no lease.

**The fix.** Every voter must answer. So no node can be removed or declared off while a controller is dead, until that is removed. That cost [was mended later](a-dead-controller-blocked-removals.md).

**The tests.** `TestANodeThatCallsOnlyAControllerWhichIsCutOffIsNotRemoved`.
