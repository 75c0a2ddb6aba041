# A short break in the API ran a failed gang again

**Found by** an independent tester (a model), on real processes. It was a regression from [the fix for a short gang beside such a node](short-gang-fails-beside-node-without-api.md).

**How it showed.** One rank of a gang with no retries failed at once, while the other rank's node got no answer from the API for 4 s. The job was charged a loss, and its command ran a second time.

**Cause.** The node was told to stop in good time, but asked the API once more before it reported the task as never started. The applier took any such report that came 3 s after the placement for a node that had been down, and a loss outranks a failure.

**Fix.** The node dates the task's end by when the stop interrupted its wait, and the applier judges by that date. A node that was down still learns of the stop late, so that is still a loss.

**Cost.** None is known. If the API stays silent for the whole 5 s, the node is unfit and the gang runs again, as the manual says, since the missing rank may be why the other failed.

**Tests.** `TestTheWaitForALastAnswerDoesNotMakeAStoppedTaskEndLater` in `runner`, and `TestAnUnstartedTaskIsALossByWhenItWasStoppedAndNotByWhenThatIsHeard` in `state`.
