# The first server to recover from an overload took every feeder

**Found by** a developer (a model), when a change of the swing's control moved the timing of an existing test. All figures are simulated.

**How it showed.** Three servers were overloaded, and one recovered 2 s before the others. On 2 of 16 seeds the leader then moved both of the other feeders to it, which overloaded it again.

**Cause.** Nodes stray from an overloaded primary, and take a moment to return. If many did for half a second, the leader took the primary to be out of their reach. That rule, unlike the one that relieves a slow server, did not ask whether most servers were strained.

**Fix.** Strays do not count against a strained primary while most servers are strained, if it still serves some nodes.

**Cost.** A primary that is cut off from a part of its nodes during such an overload is replaced only once that has passed. One that no node reaches is replaced as before.

**Test.** `TestTheFirstServerToRecoverTakesNoOthersFeeder` in `internal/lab/sim`, unchanged, whose own seed fails without the fix.
