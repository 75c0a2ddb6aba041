# A feeder whose agents started late was frozen for a window

A developer (a model) found this by tracing the ledgers of a live site whose feeders started over 100 s. It was the main reason why [the full site's rise](../the-rise-waits-for-its-last-feeder.md) took 221 s.

**Cause.** After a minute a keeper leaves the nodes that it has never heard out of its sums, as steady or as pooled. A new agent's first report is from idle to peak, and that was entered as a move. The pool's width stayed for a window as well. So the feeder could not rise for 60 s after its agents had started, and nor could any gang with a rank there.

**Fix.** Such a node is put back into every sum that had left it out. It then counts as one that was late for the ledger's opening, and is amended when it has settled. The pool's width goes with its last node. A restarted agent that has forgotten its past still counts from idle to peak for a window.

**Cost.** A job on such a node waits for the node's first orders to act, about 0.3 s.

**Tests.** `TestAFeederWhoseAgentsStartLateRisesAtOnce` and `TestAPooledNodeWithANewAgentCountsForThePastThatItTells`.
