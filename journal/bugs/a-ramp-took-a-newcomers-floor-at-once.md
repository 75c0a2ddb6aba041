# A ramp took a newcomer's floor at once

**Found by** an independent tester (a model). An idle node enrolled while a sealed site followed a ramp from 50 to 44 kW, and the draw fell by 10 kW under a limit of 4. A cut of 100 W did the same.

**Cause.** A lower cap came into force only when it had room for the floors that were still waiting. So the steward gave up its pace at any cut, and each step of a ramp is one.

**Tried in 0303381e, and undone.** The Book marks the floor of a sealed site's new or unlocked node as deferred, and a cut need not make room for that. The shares fall by the cut's own watts. The newcomer's steps pause from a window before a ramp until its end, since no ledger holds a ramp back.

**The first attempt was not enough.** In simulation the draw still moved by 10.8 kW under a budget of 8. Each recount waited for the newcomer, which was not running, and the ramp's next step began it anew. No cap came into force, so the nodes took the ramp over, toward limits that allow for the newcomer. Recounts no longer wait for such a node. On a feeder with no cap the newcomer's peak also lifted the top of the line, which made the ramp steeper. That top now stays.

**Why it was undone.** A second independent tester (a model) showed a worse fault: a curtailment to 21 kW was reported as met while the site drew up to 23.4 kW for 40 s, since the waiting machine draws its idle watts. The wrong guess was that it could stay outside the caps. A next attempt could defer the floor only while a ramp falls, and count it at the end and in any immediate cut.

**Fix.** The undone change is back, but a waiting machine now counts at its idle draw, which is all that it can draw with no key and no job. An operator's cut takes that at once. A ramp takes it in proportion to the way that it has come, so it has all of it at its end, and ramps are lengthened by those watts. A node that comes too late for a ramp to be lengthened is told to wait, with a code on which its agent asks again. Before, it was refused for good, and only under a grid's limits.

**Rejected on paper.** To enrol a node only once its room is made would keep every limit on the swing, but it is the undone fault under another name: the machine is on, and no cut counts it.

**Cost.** A newcomer's steps pause during a ramp, and the ramp is longer. A cut still moves the draw by the newcomers' idle draw beside its own watts, since the cap could not otherwise be true. A machine that is switched on during a ramp is outside the caps until it has enrolled, as any is.

**Tests.** `TestANewcomerDoesNotHastenASealedSitesRamp` has its five variants and its check of the cap again. `TestASmallCutTakesOnlyItsOwnWattsWhileANewcomerWaits` and `TestARampEndsWithRoomForTheIdleDrawOfANewcomerThatWaits` also check that the cap in force has room for the idle draw. All are simulated, and were seen to fail without the fix.
