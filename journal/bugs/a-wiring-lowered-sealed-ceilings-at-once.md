# A wiring lowered a sealed site's ceilings at once

**Found by** an independent tester (a model). Listing a fifth node in a full rack moved the draw by 10 kW under a limit of 4.

**Cause.** Slices go by the listed nodes, and a new wiring divided them again at once. Only the leader's own raises waited for a clearance.

**Fix.** On a sealed site a new wiring gives each node whose ceiling would fall a raise to the one that it had, as far as the new limits have room. The leader then ends those raises in its usual steps. A new node whose floor needs their watts is left out of the division, and waits until they are gone.

**Rejected on paper.** Refusing the enrolment meanwhile would have ended the agent in the most ordinary use: list a node, and then start it.

**Cost.** The newly listed node gets its slice over some windows: about seven minutes in simulation, for 10 kW under a budget of 8 kW a minute. Other nodes whose floors are over their slices wait with it. If running jobs were admitted on raises that leave no room for its floor, it waits while those come down too. A lower `hard` or a higher `other` is a cut, and still takes its own watts at once.

**Test.** `TestASealedRackMakesRoomForAListedNodeWithinItsBudget`.
