# A node in the shadow put checkpoints off

**Found by** an independent tester (a model). The hook told a job to wait 40 s for its turn, on a node that should only watch.

**Cause.** Delays are ordered through the log, which refuses them in the shadow. Turns are worked out by the agent alone, which did not look at its mode.

**Fix.** In the shadow it is always a job's turn. It costs nothing.

**Test.** `TestANodeInTheShadowPutsOffNoCheckpoint` in `agentd`.
