# A late rank of a gang that began during an upgrade passed the limit

**Found by** an independent tester (a model), on real processes.

**How it showed.** A gang began before the last controller was upgraded, with one rank 10 s late. The upgrade ended, and the controllers were down at the limit of 30 s. The ranks got SIGTERM at 31 s and 41 s.

**Cause.** The agent keeps the limit of a task whose supervisor was told none. It counted from that task's own start, and neither reported its running time nor took the gang's.

**Fix** (`runner/inherit.go`). Once it has been told the limit, the agent runs the same reporting loop as for any other rank, and stops the task at the earlier of its own end and the gang's.

**Cost.** Such tasks now ask until their end. An agent that has restarted does not know whether a task is part of a gang, so it reports for single tasks from before the upgrade too.

**Test.** `TestALateRankFromBeforeAnUpgradeKeepsItsGangsLimit` in `runner`.
