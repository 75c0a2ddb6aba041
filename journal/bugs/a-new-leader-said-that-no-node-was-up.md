# A new leader said that no accelerator was in service

**Found by** an independent tester (a model), in a queued job's reason just after an election.

**Cause.** Reads wait 200 ms for a new leader to hear from the nodes, but a node may take 2 s and not be silent. A running job's reason could call its node silent in the same way, and another tester saw every node listed as down.

**Fix.** For those 2 s, the reason says that the leader has yet to hear from some nodes. A list of nodes waits until its own are heard, so one that has a dead node can take 2 s just then.

**Test.** `TestANewLeaderBlamesNoNodeThatItHasYetToHear` and `TestANewLeaderListsNoNodeAsDownThatItHasYetToHear`.
