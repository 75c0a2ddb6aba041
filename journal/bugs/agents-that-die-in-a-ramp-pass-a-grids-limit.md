# Agents that died in a ramp passed a grid's limit

All of this is simulated. One feeder of four lost its agents 6 s into a sealed site's ramp of two minutes, under a grid's limit of 12.8 kW in 5 s.

| after | what fell | by |
|---|---|---|
| 1.5 s | the four dead nodes, from 8.85 kW to 7.39 kW each | 5.8 kW |
| 4.5 s | the twelve others, which gave way for the dead nodes' peaks | 6 to 7 kW |

**Found by** our own search. An independent tester (a model) then showed that two nodes which are only cut off for 4 s cause the second step, and that 36 of 240 small sites with such faults passed a limit, by up to five times.

**Cause.** There were two. A guard kept no schedule, so when its agent died it went at once to the limits of the curtailment's end, even 15 minutes ahead. And giving way for a dead node was eased only while no cut waited, and each step of a ramp is a cut.

**Fix.** Each order leaves the guard a line for every coming curtailment, which it follows with no agent. A grant says how much of a lower allocation is only for a dead node, and the least draws are eased down through that part. [The design's entry](../a-sealed-node-goes-on-from-its-guard.md) has what was tried.

**Cost.** A stopped agent leaves its guard and backstop running until the ramp has ended, for 15 minutes at most. In a ramp, a dead node's peak stays uncovered for as long as the corridor takes to come down, as it did outside of one.

**Tests.** `TestAgentsThatDieInARampKeepAGridsLimit`, `TestNodesThatAreCutOffInARampKeepAGridsLimit`, `TestNodesThatReturnToLowerAllocationsKeepAGridsLimit`, `TestTheGuardsOfDeadAgentsFollowEachOfTwoCurtailments` and `TestRampSearch`. On real processes, `TestSealedStandInCardsFollowARampWithNoControllerAsTheirAgentStopsAndStarts` and `TestSealedStandInCardsAreFlooredIfTheirGuardDiesBeforeARampHasEnded`.
