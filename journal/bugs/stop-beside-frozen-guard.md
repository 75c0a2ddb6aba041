# An agent that stopped beside a frozen guard floored late

Found by an independent tester (a model). SIGTERM to an agent whose guard had just frozen left the full limits for 2.2 s.

**Cause.** The watch on the guard runs on the agent's loop, and ended with it. The agent then waited for the guard to floor the node.

**Fix.** An agent that stops floors the node itself, at once. Waiting the usual 220 ms would have come on top of the silence so far. It costs one more write a card.

**Test.** `TestAKeeperThatStopsDoesNotWaitForAFrozenGuardToFloor`.
