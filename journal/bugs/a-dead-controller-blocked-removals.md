# One dead controller blocked the removal of a dead node

**How it showed.** An independent tester (a model) found this while trying to break [an earlier fix](a-calling-node-was-removed.md). With one of three controllers killed, no node could be removed, so a dead node kept its jobs.

**The cause.** Every voter had to say that the node was not calling it.

**The fix.** A controller whose machine refuses the connection is not running, and need not answer. A machine that says nothing may be off or only cut off, and the majority cannot tell which. The operator can, and says so with `--dead-controller`.

**The cost.** That flag is one more step when a controller's machine is off. A firewall that rejects connections makes a live controller look dead, and the removal then rests on `--powered-off`, as it does for a node that reaches nobody.

**The tests.** `TestADeadControllerDoesNotBlockTheRemovalOfADeadNode`, `TestANodeThatCallsOnlyAControllerWhichIsCutOffIsNotRemoved`.
