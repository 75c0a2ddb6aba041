# A refused calibration left its peak reserved

**Found by** an independent tester (a model), on real processes.

**How it showed.** Failed cards on another node held the watts that a node's peak needed. `splay calibrate` exited with 1 after 5 s, but the node stayed in the shadow. A healthy job fell to its floor, and a cut did not come into force.

**Cause.** The controllers list the peak first and free its watts afterwards. The command gave up waiting, and did not take the change back as [an agent does](newcomer-beside-a-failed-card.md).

**Fix.** After a timeout or an interrupt, the command enrols the node again as its record has it. It has raised no limit by then. It does not do so on a node that has been unlimited, which may be at its peak. If that call fails too, it says that the peak may stay listed.

**Cost.** With the controllers down, the refusal takes 10 s where it took 5. Other nodes are still held low for the 5 s of the wait.

**Test.** `TestACalibrationThatIsRefusedBesideFailedStandInCardsReservesNothing`, on stand-in cards.
