# A newcomer's idle draw passed a cap that was shown as in force

**Found by** an independent tester (a model), on real processes with simulated accelerators.

**Cause.** A sealed site lowered its shares only after the last step toward a new floor. The machine was on all that time, and nothing counted its idle draw against a standing cap.

**Fix.** The cap in force now counts that draw, so it is shown as pending. The shares follow the first steps until there is room. In simulation that takes 11 to 20 s, where the whole floor takes 128 to 144 s.

**The attempt that failed.** We made the enrolment a cut of the idle draw, as it is under a curtailment that holds. That has room within 2 s, and kept a grid's limit of 4 kW on six seeds with an idle draw of 2.4 kW. With one of 5.4 kW it moved the simulated draw by 5.6 kW, which is [the bug](curtailments-miscounted-a-waiting-newcomer.md) that the steps are there to prevent.

**A second attempt** asked whether a cut would do wherever the idle draw is under the swing's budget. These are for one machine that idles at 2.4 kW, on eight simulated runs each, of scattered jobs and of jobs in step.

| budget | room after, by steps | as a cut | highest swing either way, as a part of the budget |
|---|---|---|---|
| 3 kW | 29 s | 1 s | 0.97 |
| 4.8 kW | 17 s | 1 s | 0.98 |
| 8 kW | 11 s | 1 s | 0.99 |
| 16 kW | 5 s | 1 s | 0.99 |

So it works for one machine on a settled site, and it was still not kept. A cut goes around the corridor's ledger, so a sealed site's limit would rest on the ledger happening to have room, and a cut takes the idle draw of every machine that enrols while it waits, as a whole rack's would. The gain is also small: the machine has drawn that much ever since it was switched on, through all of its boot, and splay can shorten only the last 4 to 28 s of that.

**What is left.** The draw can be over the cap during those steps. The machine draws before splay knows of it, and the others can give that up no faster than the grid's limit allows. So if its idle draw is over that limit, one of the two must be passed. Only room that is kept free beforehand avoids both, and a wiring that lists the machine does that for the named limits. [A third attempt](a-newcomers-idle-draw-waited-for-the-corridor.md) mended it where the budget has room.

**Test.** `TestACapIsNotShownInForceUntilItHasRoomForANewcomersIdleDraw`, seen to fail without the fix.
