# A new agent lent a floor that its guard was burning

**Found by** the search of standing nodes, in two of some hundreds of simulated trials. A node with no job drew 318 W more than an idle one while it counted as having lent 2,400 W of its floor.

**Cause.** The node burnt ballast for a job that waited, and so had kept its whole floor. Then its agent restarted. A new agent with no task assumes that the last one may have lent the floor, and counts itself as without it. That is the safe guess for what the agent may order. But it was also what the agent told its server, which could then lend those watts while the guard went on burning. Standing had nothing to do with it.

**Fix.** An agent that inherits its guard's fallback knows how much of the floor the last one kept, and goes on from that. Only one that inherits nothing still guesses.

**Cost.** None: the node lends its floor again as soon as it is idle and burns nothing.

**Tests.** `TestANewAgentOfAnIdleNodeHasAsMuchOfItsFloorAsItsGuardHas` and `TestANewAgentOfAnIdleNodeLendsItsFloorOnlyOnceItDrawsAsAnIdleOne`.
