# Agents that die in a ramp pass a grid's limit

This is open, and all of it is simulated. One feeder of four loses its agents 6 s into a sealed site's ramp of two minutes, under a grid's limit of 12.8 kW in 5 s.

| after | what falls | by |
|---|---|---|
| 1.5 s | the four dead nodes, from 8.85 kW to 7.39 kW each | 5.8 kW |
| 4.5 s | the twelve others, which give way for the dead nodes' peaks | 6 to 7 kW |

**Cause.** A guard keeps no schedule. So when its agent dies, it goes at once to the limits that the curtailment will need at its end. That is nearly twice its feeder's part of the grid's limit, and no ledger sees it. The other feeders then use their own parts in full, within the same window. It was first put down to that second step alone.

**Not tried.** To put off the giving way by a window would pass this scenario, and not one with a deeper order or more dead agents. The whole mend is a guard that follows the ramp, which changes what it hands to its successor.

**Test.** `TestAgentsThatDieInARampKeepAGridsLimit` shows it.
