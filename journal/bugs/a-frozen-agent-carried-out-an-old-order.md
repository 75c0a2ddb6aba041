# A frozen agent carried out an old order

**Found by** a search of the corridor for short freezes, and by a developer (a model) reading the code for long ones. An agent that froze between taking an order and telling its guard could move the draw after a new keeper had counted its node as steady.

**Cause.** The keeper's wait of a minute was an assumption, and the guard took least draws from an order of any age.

**Fix.** The guard keeps its least draws after a sealed order that is 30 s past its expiry, until the agent has taken those for its own. A keeper also enters the past range that a steady node reports when it returns.

**Rejected on paper.** The agent cannot do this alone. It may freeze after any check, and cannot know whether the guard has had the order.

**Cost.** None on a healthy site.

**Tests.** `TestAFrozenAgentsLateOrderMovesNoLeastDraw` and `TestANodeThatMovesAfterItWasCountedAsSteadyIsASwing`, which were seen to fail without the fix. The agent's part has no test, since the simulator cannot freeze an agent within a step.
