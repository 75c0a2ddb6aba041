# During a restore a floor rose into the watts of a node that had not reported

**Found by** an independent tester (a model), on real processes with mock cards. The wiring listed a node that the backup lacked. Before the confirmation its neighbour went into the shadow, and the rack drew 14,220 W under a hard figure of 13.5 kW.

**Cause.** Until the confirmation a stand-in has no floor and no margin, and any other node that has not reported has only its old floor. Every check of a rise summed those.

**Fix.** Each check adds `unrecorded`, which brings such a node up to its peak. With no wiring nothing bounds the missing machines, so a known node's rise is refused until the confirmation. A request for the shadow that is also the node's first report is counted, and its answer waits for room.

**What failed.** At first every first report from the shadow waited. That kept a node which was in the shadow already from becoming ready. A running agent's report is now taken as news.

The search's new judge at first blamed the product for a machine that enrolled under a source which was held below its floors. A confirmation had listed it as forgotten while its stand-in was being removed, so its floor was counted already. The judge now leaves out an enrolment over a record that a restore left.

**Cost.** During a restore a rise may be refused until the other nodes have reported, and the operator must then ask again.

**Tests.** `TestNoFloorRisesIntoThePeakOfANodeThatHasNotReported`, `TestARiseWaitsForTheConfirmationOfARestoreWithNoWiring` and `TestLimitSearchOfRises`, which is simulated.

The first two were seen to fail on the old code. The search was not seen to find this case.
