# Power returns from an outage by the budget

**The problem.** A node whose lease began was taken to be coming from its floor, and the band let its draw rise outside the budget for 26 s. [To take that out](swings-that-stay-open.md) once cost minutes of speed after every lapse. Now a node with no lease keeps its allocation, so it has little to regain, and the exception only let the swing break. All figures are simulated.

**The change.** A node says whether it was on its allocation when its lease began. If so, it does not count as returning, and the status applies its bound.

These are 480 jobs with no ballast, after the network was out for 15 s. Each row adds to the one before.

| change | swing of the return, by seed | goodput over four minutes |
|---|---|---|
| none | 3.59, 3.69 U | 0.9637 |
| such nodes are not returning | 3.57, 3.47 U | 0.9633 |
| a new band assumes a dip of 0.35 budgets that nobody watched | 3.57, 3.47, 3.25, 2.11 U | 0.9615 |
| shares that move between feeders after an outage are no cut | 2.64, 2.26, 2.85, 2.11 U | 0.9591 |

I expected the first change to be enough. But the shares settle anew after an outage, a feeder took that for a cut, and a cut releases the band for 4 s. The second change was not measured without the third.

**The cost.** That site is back at its full draw after 65 s, where it took 8. With ballast, which holds the draw up through a short outage, the first change alone took the swing of 800 accelerators from 2.56 to 1.99 U for an outage of 0.6 s, and from 2.34 to 2.12 U for one of 60 s. The goodput was the same to four places.

**What is left.** Nodes that really come from their floors keep the quick return: those with no allocation, those of the last release, and those of a scenario at time 0. So do jobs that refill nodes which lost their power. By the budget, a site of 3,000 jobs would take over ten minutes to rise from its floors. `TestPowerReturnsWithinTheSwing` is still expected to fail.
