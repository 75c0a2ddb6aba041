# The status counted a down node's accelerators as free

**Found by** an independent tester (a model). `splay status` showed free accelerators on a node that `splay nodes` showed as down.

**Cause.** The count came from the replicated state, and only the leader knows which nodes are heard.

**Fix.** The leader gives the API the nodes that it does not hear, and the count leaves them out. It also leaves out nodes that have yet to check in after a restore. A stale answer from a controller that reaches no leader still counts down nodes.

**At a change of leader** there were two more ways to get the old count. A new leader named no node as down during the 200 ms of its roll call, while `splay nodes` and `GetRoom` took every node for down. And a follower whose read had outlasted the election answered by itself, as a fresh answer. Now these calls wait for the roll call to end, and such a follower asks the winner. It costs those reads up to 200 ms once an election. A follower whose leader takes over half a second to answer still answers by itself, with no telemetry and no knowledge of down nodes.

**Tests.** `TestASilentNodesAcceleratorsAreNotFree` and `TestFiguresHoldThroughAChangeOfLeader` in `api`, and `TestANodeThatIsDownStaysSoAtAChangeOfLeader` in `controller`.
