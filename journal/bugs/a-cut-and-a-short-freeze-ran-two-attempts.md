# A cut and a short freeze ran two attempts at once

**Found by** an independent tester (a model), on real processes.

Under a span of 40 s a node was cut off, and 11 s later it was frozen for 30 s. The first attempt wrote a step after the second had begun. The promise excuses only a freeze of the whole span.

**Cause.** The span was counted from the start of the silence. The task runs on for half of it, and the freeze may begin at any time until then.

**Fix.** The next attempt waits for `vouch.Clearance`, which is the term and then the span, from the task's last renewal. A gang holds its room for a span longer.

**Cost.** A restart after a death takes half a span more. In the simulated `giant-fails` that is 15.5 s where it was 10.7 s, which misses the aim of 15 s. [The design](../what-a-new-leader-knows.md) has the other ways.

**Test.** `TestAJobWhoseNodeHasDiedRunsAgainASpanAfterItsDeadline`, and the searches of package `vouch`.
