# `up` lost jobs, left them running, or did not start again

**Found by** an independent tester (a model). The sixth Ctrl-C failed a running command for good. A command got 2 s of grace for the documented 10, and ran on if its agent was down at the stop. After `splay controllers remove`, the directory never started again.

**Cause.** A task that its node had stopped on purpose counted as a lost node. The grace was a constant of the rig's own, only live agents ended commands, and the start waited for every controller of the scenario.

**Fix.** From format 2 such a task sends its job back to the queue at no charge. The rig uses the runner's grace, and `up` itself ends what the agents have left, so a stop may now take as long as a job's grace. A restart asks the cluster for its members, and stops the controllers and allocators that are not.

**Test.** `TestANodeThatStopsATaskOnPurposeNeverFailsItsJob` in `state`, and `TestUpGivesTheUsualGraceAndStopsAndStartsWithPartsMissing` in `test/e2e`.
