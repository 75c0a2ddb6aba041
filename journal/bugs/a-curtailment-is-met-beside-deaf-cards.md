# A curtailment was said to be met beside deaf cards that rest

**Found by** an independent tester (a model), who was checking that [holding probes back in a ramp](../losses-to-an-equal-cap.md) hides no deaf card. All of it is simulated.

Eight cards of 32 go to their peak limits during a ramp to 36 kW, while every job has stalled.

| the jobs stall at | the cards are found | it was said to be met |
|---|---|---|
| 700 or 800 W | within 1.2 s | when it was due, after that |
| 600 W, which is the floor | when the jobs resume, and the draw comes to 41.5 kW | when it was due, 35 s before that |

**Cause.** A curtailment's proof was the grants, or else the readings, and [it was chosen not to wait](cut-confirmed-beside-resting-cards.md) for unseen cards as a cut does. The note of those cards was also withdrawn as soon as the standing cap had room for them.

**Fix.** The note stays while a curtailment of the site or a feeder has no room for it, and "met" waits for it. `splay curtail`, the dashboard and `untested_w` in the API give its watts. The leader decides all of that, so no stored field or command changed. Nothing is withheld, so the jobs lose only the probes that a cut costs them.

**For how long.** A sound card and a deaf one read alike while their job rests at the floor. So any rule is either sometimes wrong or waits for as long as a job may rest.

| option | result |
|---|---|
| Wait for ever, as a cut does. | Not built. One idle session would keep a deep curtailment unmet for hours, and that alert pages. |
| Only show the watts. | Not built. A program that reads `met` would be misled in every checkpoint. |
| Hold the unseen cards at their floors until they are seen. | Not built. It slows sound jobs at each resumption, and is no proof if enough cards are deaf. |
| **Wait for five minutes from when it is due, and go on showing the watts.** | Built. After that the cards are taken to obey, as idle ones always are. |

**What it costs.** These are for an order with no notice, on eight nodes whose peaks are 64 kW.

| the jobs | the order | met after |
|---|---|---|
| work | 38 kW or 24 kW | 1.9 s |
| work | 18 kW, which is under the floors | 3.5 s |
| stall, and their peaks fit | 54 kW | 1.0 s |
| stall for 12 s more | 24 kW or 18 kW | 13.7 s |
| stall for good | 24 kW | 300 s |

A stall of over 30 s that spans the due time now raises the alert, if the order has no room for the stalled jobs' peaks.

**Wrong guess.** A cut withdraws its note once it has had room for a second, which was thought to be time enough to record a deaf card. The sound cards were seen first, the eight others then fitted, and "met" came 0.1 s before those were recorded. A card is blamed only after a whole second over its limit. A curtailment now waits for 1.5 s.

**Left open then, and [mended since](met-was-said-beside-untested-cards.md), with the five minutes.** A named limit's curtailment does not wait. Its trials are begun by the applier, so that needs a new stored field. A trial also has every node of the site probe at once, and holds back new floors, so it would need turns and an end too. `TestANamedLimitsCurtailmentWaitsForStalledJobs` shows it.

The same tester saw the draw pass a curtailment beside cards that had been found already. That was [another bug](a-deaf-cards-watts-were-lent-while-it-rested.md).

**Tests.** `TestACurtailmentIsNotSaidToBeMetBesideDeafCardsThatRest` and `TestACurtailmentWaitsForStalledJobs`.
