# A copy of an agent shut its node out

Found by an independent tester (a model). An agent that ran for 5 s on a copy of `node.json` left the real node down for good, and the real node's log blamed the network. A node that came back on an older disk, with its date behind, was shut out in the same way.

**Cause.** To refuse replays, a server hears only the latest boot of a node's agent, and the copy's was later.

**Fix.** A server answers a genuine request of an earlier boot with the later one, and says whether it still hears that agent. The real agent logs the cause. When no server has heard the copy for 5 s, it starts afresh with a later boot, and its jobs run on. Taking a later boot at once would have had two live agents take the node from each other in turn. Replies have two more fields, which earlier releases pass over.

**Tests.** `TestAnAgentTakesItsNodeBackOnlyWhenNoServerHearsItsRival` and `TestANodeOfStandInCardsIsServedAgainOnceACopyOfItsAgentHasGone`.
