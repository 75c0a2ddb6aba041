# A node that has not reported after a restore may be at its peak

An independent tester (a model) took a backup, ran `splay unlimit` on one of two nodes, and restored the backup by the manual. `splay cap confirm 14kW` succeeded, and the limits then allowed 16,760 W for good.

The backup showed the node at its floor. The restored cluster relied on each node's agent to report a change of mode, but `splay unlimit` ends the agent. The confirmation waited 2 s for the nodes, and then went ahead without them. The same held for a node in the shadow whose agent was down or cut off, and for one that was revoked before it had checked in, which was a known issue.

A restore now marks every node as unreported, and any enrolment that is accepted from it clears the mark. The confirmation reserves the peak of each node that still has it, beneath the site's cap and its feeder's. That ends when the node reports or is removed. If the peaks do not fit, the confirmation is refused, and `--force` reserves only the floors. Nothing is taken on the word of a revoked node, so its peak stays reserved until it is removed. A job waits for these watts and is never refused for them.

Two other designs were considered and not built. Refusing whenever a node is missing would make `--force` routine on a large site, where some node is always down. Using the existing mark for checking in would hold back the watts of a node that has reported and is only waiting for a task's grace, and a revoked node clears that mark without saying what it is like.

It costs the watts between floor and peak of each such node, and a cap cannot be set below them. An agent of an earlier release reports only as it starts. Format 2 has three more fields. A node whose own limits were above its peak was undercounted until [a later fix](confirmation-left-watts-out.md).

`TestThePeakOfANodeIsReservedUntilItReportsAfterARestore`, `TestACapIsNotConfirmedWithoutRoomForThePeaksOfUnreportedNodes`, `TestAJobWaitsForTheWattsOfAnUnreportedNode` and `TestThePeakOfARevokedNodeThatEnteredTheShadowAfterABackupIsReserved` show the fix, and `TestARestoreCountsANodeWithNoAgentAtItsPeak` does on real processes. Older tests of the state that confirm a cap before any node has reported now force it, which leaves them in the state that they had before. So does `TestOperationsCostNoLease`, whose stand-in agents never report.
