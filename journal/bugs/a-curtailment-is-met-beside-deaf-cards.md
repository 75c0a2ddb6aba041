# A curtailment is said to be met beside deaf cards that rest

**Found by** an independent tester (a model), who was checking that [holding probes back in a ramp](../losses-to-an-equal-cap.md) hides no deaf card. This is open, and all of it is simulated.

Eight cards of 32 go to their peak limits during a ramp to 36 kW, while every job has stalled.

| the jobs stall at | the cards are found | it is said to be met |
|---|---|---|
| 700 or 800 W | within 1.2 s | when it is due, after that |
| 600 W, which is the floor | when the jobs resume, and the draw comes to 41.5 kW | when it is due, 35 s before that |

The code from before the probes were held back says "met" at the same instants, so that change is not the cause. A curtailment's proof is the grants, and [it was chosen not to wait](cut-confirmed-beside-resting-cards.md) for unseen cards as a cut does. The manual did not say so.

**Not settled.** With ballast, and with the cards already found, the draw passed the curtailment again and again: by up to 9% while the jobs worked, and by 20% as a stall ended. What the cards were counted at followed their recent draw, and fell to 0 in the stall. The earlier code does the same. A real agent remembers a deaf card for an hour, and the simulator has no such memory, so this may be the simulator's alone. It was not tried on real processes.
