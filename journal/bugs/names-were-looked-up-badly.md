# An outage of the name server cost nodes their leases

**Found by** an independent tester (a model), on real processes with a name server of its own.

**How it showed.** If the name server was down 30 s after an agent had started, the node lost its lease though every controller answered. And an agent that started in an outage of 2 s stayed at its floor for 31 s.

**Cause.** The agent's first addresses were not handed to the code that looks names up again, so a failure there had no old address to keep. That code also ran only every 30 s, even for a node with no address at all. The hails of a node that nobody serves had both mistakes too.

**Fix.** The first addresses are kept. A node with no lease looks up again every 5 s, and all names at once. A hail keeps its old address, and a name that has none is tried every 5 s.

**Cost.** While the site has no leases, its name server is asked six times as often.

**Tests.** `TestANodeFindsItsControllersByName` and `TestANodeSoonHailsANameThatAtFirstDidNotResolve`.
