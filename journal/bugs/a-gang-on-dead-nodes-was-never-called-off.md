# A gang on dead nodes was never called off

**Found by** an independent tester (a model), on real processes.

Both nodes of a gang died in their prologs. The job waited for an operator beside free nodes.

**Cause.** The leader knew a gang to be at its barrier only by a first claim, since simulated jobs make none.

**Fix.** It goes by whether the job has a command.

**Cost.** A gang that is being readied as the controllers lose all of its nodes for 10 s is queued again, as it already was once one rank was ready.

**Test.** `TestAGangWhoseNodesAllDieBeforeAnyIsReadyIsQueuedAgain`.
