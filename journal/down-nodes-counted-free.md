# The status counted a down node's accelerators as free

**Found by** an independent tester (a model). `splay status` showed free accelerators on a node that `splay nodes` showed as down.

**Cause.** The count came from the replicated state, and only the leader knows which nodes are heard.

**Fix.** The leader gives the API the nodes that it does not hear, once its roll call is over, and the count leaves them out. It also leaves out nodes that have yet to check in after a restore. A stale answer from a controller that reaches no leader still counts down nodes. So does a new leader until its roll call is over. `TestANodeThatIsDownStaysSoAtAChangeOfLeader` shows the latter, and is expected to fail.

**Test.** `TestASilentNodesAcceleratorsAreNotFree` in `api`.
