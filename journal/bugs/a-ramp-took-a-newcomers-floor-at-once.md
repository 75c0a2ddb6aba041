# A ramp took a newcomer's floor at once

**Found by** an independent tester (a model). An idle node enrolled while a sealed site followed a ramp from 50 to 44 kW, and the draw fell by 10 kW under a limit of 4. A cut of 100 W did the same.

**Cause.** A lower cap came into force only when it had room for the floors that were still waiting. So the steward gave up its pace at any cut, and each step of a ramp is one.

**Tried in 0303381e, and undone.** The Book marks the floor of a sealed site's new or unlocked node as deferred, and a cut need not make room for that. The shares fall by the cut's own watts. The newcomer's steps pause from a window before a ramp until its end, since no ledger holds a ramp back.

**The first attempt was not enough.** In simulation the draw still moved by 10.8 kW under a budget of 8. Each recount waited for the newcomer, which was not running, and the ramp's next step began it anew. No cap came into force, so the nodes took the ramp over, toward limits that allow for the newcomer. Recounts no longer wait for such a node. On a feeder with no cap the newcomer's peak also lifted the top of the line, which made the ramp steeper. That top now stays.

**Why it was undone.** A second independent tester (a model) showed a worse fault: a curtailment to 21 kW was reported as met while the site drew up to 23.4 kW for 40 s, since the waiting machine draws its idle watts. The wrong guess was that it could stay outside the caps. A next attempt could defer the floor only while a ramp falls, and count it at the end and in any immediate cut.

**Fix, in part.** A sealed site that has a grid's limits refuses a new node during a ramp, unless its floor fits beside the allocations. Its agent must be started again afterwards. `TestNoNodeEnrolsInARampThatKeepsAGridsLimit` shows that.

**What is left.** For a node that already waits or is unlocked, and on a site with only a budget, the bug is open, and `TestANewcomerDoesNotHastenASealedSitesRamp` shows it.
