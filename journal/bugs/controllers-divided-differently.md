# Controllers divided a limit differently after one had restarted

**Found by** an independent tester (a model), on real processes. A newcomer that waited on a sealed site enrolled again in another mode. After a restart and a cut, three controllers gave 0, 0 and 50 kW as the figure in force.

**Cause.** Two mends met. One keeps each rack's sum, and renews it only when a node's fixed draw changes. The other counts a waiting node at its idle draw, which can change by itself. A controller that loaded a snapshot summed afresh, and the others did not.

**Fix.** A rack is summed again whenever the very figure that goes into its sum changes. That costs one rack's sum for each such change.

**Test.** `TestAControllerFromASnapshotDividesAlikeOnceAWaitingNodesIdleDrawHasChanged`, which fails without the fix.
