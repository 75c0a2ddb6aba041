# An idle card's draw was assumed, and could be over its floor

**The problem.** The agent counted a card with no job at `idle_w`, whose default was a tenth of the peak, and called the sum measured. Public captures (NVIDIA/k8s-test-infra, as read by a reviewer, a model) show otherwise:

| card | idles at | lowest limit | assumed | default floor |
|---|---|---|---|---|
| H100 | 67 to 72 W | 200 W | 70 W | 229 W |
| B200 | 195 to 206 W | 200 W | 100 W | 229 W |
| GB200 | 156 to 172 W | 200 W | 120 W | 229 W |
| GB300 | 176 to 180 W | 200 W | 140 W | 229 W |
| Rubin | 404 to 418 W | 200 W | 200 W | 229 W |

On a stand-in driver with the last row's figures, a node drew 5.78 kW under a cap of 5 kW, while splay reported 4.1 kW and no fault. `splay calibrate` printed `overshoot: 0.81`, which charges 1.81 W for each watt of every limit. That no limit lowers an idle draw is an assumption; no source shows it either way.

**The invariant** is that every card is charged at least what it is read to draw, job or no job, and that a node is enrolled with a floor that covers its idle draw.

| change | by itself, on the stand-in |
|---|---|
| Idle cards are read at each renewal, and judged against their limits as a job's are. | The reported draw is within 2% of the true one. A card over its floor is charged and named. The floor that is reserved is still too low. |
| The agent measures idle cards as it starts, and enrols with a floor that covers the highest. | That node is refused under 5 kW, and is counted truly under a higher cap. A start takes 0.2 s longer. |
| `calibrate` tells a least draw from overshoot, by setting the limit to the draw that it saw. | Cards that never draw under 405 W get `floor_w: 410` and an overshoot of at most 0.07. Cards that pass every limit by 20% keep their floor. |
| Idle cards are read every 100 ms and not every 25, with no throttle flag. | Calls to an idle card fall from 89 a second to under 30. |

**Options that lost.**

- *Have the agent set the lowest limit and measure there.* That writes to the cards of a node that may yet be refused, or that is in the shadow. Reading alone gives the same figure if no limit lowers an idle draw, and a safe one if it does.
- *Measure the floor at every start.* The controllers refuse a node whose floor has changed, so a cooler morning would shut it out. The measurement that it was enrolled with is kept instead.
- *Refuse to start an enrolled node whose floor is too low.* An upgrade would then stop its agent, and nothing would report its draw. It logs the fault, and its cards go out of service as they are seen to overdraw.
- *Read idle cards in the simulator too.* There they draw exactly what is assumed, so the readings would add only noise and time. `Config.ReadsIdle` is therefore set for real cards alone. The cost is that the fault search does not cover this code; `TestAnAcceleratorWithNoJobCountsAsItIsRead` and a test on real processes do.

**Found later,** by an independent tester (a model), on real processes:

- Every change of a node's tasks began the idle cards' records again. With a short job every 0.2 s, a card that drew 600 W under a floor of 229 W was never named, and a cap with no room for it was called in force. Only cards that gain or lose a task now begin again.
- A node whose data directory was wiped took the measured floor on its cards for the site's own limit, and so ran its jobs at 410 W of 2,300. A limit within a tenth of the floor that is measured now counts as splay's.
- An agent whose `idle.json` was damaged refused to start. It now takes the floor from its enrolment.

Unlisted work of 400 W on one card at a node's first start raises the floor of all eight. That was left, since it errs toward the cap.

**What is left.** A node whose cards are all busy at its first start gets the default floor. A draw over 40% of the way from floor to peak is never taken for an idle one, since a site's own smoothing holds a card that high after a job.
