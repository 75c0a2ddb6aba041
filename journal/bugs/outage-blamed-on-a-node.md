# An outage of the controllers was blamed on a node

**Found by** an independent tester (a model), who was trying to break [the fix for tasks that never start](tasks-that-never-start.md).

**How it showed.** After the controllers had been away for 50 s, gangs with no retries ran twice, and a healthy node was set aside.

**The cause.** A node gave up a task after 30 s without its command, whoever was at fault.

**The fix.** The time counts only while no controller answers although the node has a lease. A node that reaches only a controller which is cut off now waits, which is the lesser harm.

**The test** is `TestANodeIsBlamedOnlyIfItAloneCannotReachTheAPI`.
