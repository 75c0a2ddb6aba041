# A wiring lowered a sealed site's ceilings at once

**Found by** an independent tester (a model). Listing a fifth node in a full rack moved the draw by 10 kW under a limit of 4.

**Cause.** Slices go by the listed nodes, and a new wiring divided them again at once. Only the leader's own raises waited for a clearance.

**Tried in 0303381e, and undone.** On a sealed site a new wiring gives each node whose ceiling would fall a raise to the one that it had, as far as the new limits have room. The leader then ends those raises in its usual steps. A new node whose floor needs their watts is left out of the division, and waits until they are gone.

**Rejected on paper.** Refusing the enrolment meanwhile would have ended the agent in the most ordinary use: list a node, and then start it.

**Why it was undone.** A second independent tester (a model) showed a worse fault: the wiring was said to be in force, the listed machine was switched on, and a rack with a hard limit of 26 kW drew up to 28.4 kW for 20 s. A next attempt could call the wiring in force only once those raises are gone, and always count an enrolled machine.

**Fix, in part.** A sealed site that has a grid's limits refuses a wiring that lists new nodes and lowers a busy node's ceiling. The operator must first drain those nodes or turn the seal off. `TestNoListedNodeTakesBusyCeilingsUnderAGridsLimit` shows that.

**What is left.** For a first wiring, for one that only moves nodes, and on a site with only a budget, the bug is open, and `TestASealedRackMakesRoomForAListedNodeWithinItsBudget` shows it.
