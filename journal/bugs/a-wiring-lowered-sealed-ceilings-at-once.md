# A wiring lowered a sealed site's ceilings at once

**Found by** an independent tester (a model). Listing a fifth node in a full rack moved the draw by 10 kW under a limit of 4.

**Cause.** Slices go by the listed nodes, and a new wiring divided them again at once. Only the leader's own raises waited for a clearance.

**Tried in 0303381e, and undone.** On a sealed site a new wiring gives each node whose ceiling would fall a raise to the one that it had, as far as the new limits have room. The leader then ends those raises in its usual steps. A new node whose floor needs their watts is left out of the division, and waits until they are gone.

**Rejected on paper.** Refusing the enrolment meanwhile would have ended the agent in the most ordinary use: list a node, and then start it.

**Why it was undone.** A second independent tester (a model) showed a worse fault: the wiring was said to be in force, the listed machine was switched on, and a rack with a hard limit of 26 kW drew up to 28.4 kW for 20 s. A next attempt could call the wiring in force only once those raises are gone, and always count an enrolled machine.

**A refusal came next, and was not enough.** It let a first wiring and a move through. A third independent tester (a model) also got past it with a rack that was lowered or curtailed, and the draw fell by 16.7 kW.

**Fix.** The kept ceilings are back in its place, with both of those changes. While any is left, a wiring that lists a machine which has not enrolled is not in force. A machine that enrols counts at its idle draw at once, and at its floor when the last has gone. What a hard figure has no room for still goes at once, as in any cut.

**Cost.** Such a wiring can take minutes to come into force, even on an idle site.

**Tests.** `TestASealedRackMakesRoomForAListedNodeWithinItsBudget` has its two variants and its checks of the rack again, and also checks the idle draw and what is said to be in force. `TestNoListedNodeTakesBusyCeilingsUnderAGridsLimit` has a fifth node, a first wiring and a move. Without the fix they were seen to fail, by simulated falls of 10 to 20 kW.
