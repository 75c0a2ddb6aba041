# A new leader said that no accelerator was in service

**Found by** an independent tester (a model), in a queued job's reason just after an election.

**Cause.** Reads wait 200 ms for a new leader to hear from the nodes, but a node may take 2 s and not be silent. A running job's reason could call its node silent in the same way, and another tester saw every node listed as down.

**Fix.** For those 2 s, the reason says that the leader has yet to hear from some nodes. A list of nodes gives no state for those. Only one that is filtered by state waits for them. The first fix made every list wait, and a tester (a model) showed that `splay nodes --stale` then took 2 s after each election on any site with a dead node.

**Test.** `TestANewLeaderBlamesNoNodeThatItHasYetToHear`, `TestANewLeaderListsNoNodeAsDownThatItHasYetToHear` and `TestAListOfNodesDoesNotWaitForANewLeaderToGiveUpOnOne`.
