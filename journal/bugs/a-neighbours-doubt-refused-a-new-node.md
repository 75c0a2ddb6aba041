# A neighbour's passing doubt refused a new node for good

**Found by** a developer (a model), when four nodes enrolled at once in a tight rack on a busy machine. In 2 runs of 7 one agent exited, since the rack's load "would come to" three floors and one peak.

**Cause.** The fix that checks a rising floor against the named limits counted doubtful accelerators at their peaks. A starved agent's accelerators can be doubtful for a moment as it starts, and a refusal is final. The figures fit that, but no log showed the doubt itself.

**Fix.** Only floors and failed accelerators refuse a node. Beside doubtful ones it waits for its floor.

**Cost.** None.

**Test.** `TestANeighboursDoubtDelaysANewNodeAndDoesNotRefuseIt`.
