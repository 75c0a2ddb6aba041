# A job went back to the node that could not pull

**Found by** an independent tester (a model), on real processes.

One node got no answer from the registry, and the others were busy. A job failed there, went back after a minute, and failed for good.

**Cause.** A job keeps off a node that failed it for one minute if it holds its room, and for ten otherwise. A second failed pull on the same node is not excused.

**Fix.** It keeps off those nodes for as long as it waits, unless it could never run without them.

**Not chosen.** Excusing every failure on the same node would leave the tries without a bound.

**Cost.** If the fault was the registry's and has passed, the job still waits for another node while that one may be free.

**Test.** `TestAJobThatCouldNotPullWaitsForAnotherNode`.

**What the fix broke.** An independent tester (a model) found that after a slow failure the job also held the room on the node that it now avoids, so the node idled for up to ten minutes. A job of one node now holds nothing there, which `TestAJobThatCouldNotPullLeavesItsNodeToOthers` requires. A gang held that node too. It now keeps only its other nodes, unless it could never run without that one, which `TestAGangThatCouldNotPullKeepsOnlyItsOtherNodes` requires.
