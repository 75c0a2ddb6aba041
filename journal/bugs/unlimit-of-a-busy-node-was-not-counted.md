# The peak of a busy node that was unlimited was not counted

**Found by** an independent tester (a model). After `splay unlimit` on a node with a job, a curtailment was still called met.

**Cause.** The command asks for the shadow, which is refused to a node that has jobs, or whose peak the caps have no room for. It lifts the limits all the same, and the refusal left no trace.

**Fix.** The refusal stands, but the node's record notes the peak. As much of it as fits is reserved under the caps, and the named limits and the curtailments count all of it, until an agent enrols again. No cap in force proves an order that the floors pass.

**Cost.** The other nodes give way to that peak, as far as to their floors, and jobs can be shed for it.

**Test.** `TestAPeakThatIsTakenIsCountedEvenIfTheChangeOfModeIsRefused`.
