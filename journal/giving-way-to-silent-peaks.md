# Giving way to silent nodes' peaks

**Problem.** Where no loans cover the silent nodes' peaks, the other nodes keep their allocations. If the silent nodes' cards then fail, the draw passes the cap. `TestNodesGiveUpTheirAllocationsForASilentPeakThatNoLoansCover` shows that, and its row is still open. All figures are simulated.

**Design.** Once such peaks have been uncovered for 2 s, the ordinary jobs that are heard get what the cap leaves beside them. The nodes keep the allocations themselves, for an outage.

| option | result |
|---|---|
| Lower a resting feeder's ceiling, and withhold more of a lending feeder's share. | The row's test passed, with 47,176 W under 47,200 W, and so did every other simulation but one. In `TestNodesThatLostPowerAreFilledAgainBesideOthers` the sound feeder gave way for a moment, and then climbed back beside the one that was refilling. The draw rose by 64.9 kW in a minute, where 3 U is 60.7 kW and it had risen by 57.8 kW. |
| Lower only the offer to a resting feeder's nodes, and leave its leveller as it is. | The same, to the watt. The guess that the sound feeder rested was wrong. |
| **Lower only the offer, on every feeder.** | Both tests passed, the first on one, two and four feeders. |

The last is the commit "Try having jobs give way to silent nodes' peaks that no loans cover", which the next undoes. It changes what every small site does beside one dead node, and there was no time to run it through the whole simulations or on real processes. A node's own shifts of the level and ballast on idle cards may still pass the bound.

**What it would leave.** A sealed site does not give way, and drew 51.4 kW under 47.2 kW. And no limit on the others helps where the silent peaks alone pass the cap. The commit has a test of each.
