# Each new leader began the wait for a dead node's task again

**Found by** the project's tests in simulation, and by a developer (a model) in a live run of 4,096 nodes.

A giant whose leader died 15 s after its node restarted after 38 s. A live gang did not restart within 30 s, while five leaders came and went.

**Cause.** A new leader counted every task as renewed at its election, even one that had been given up long before.

**Fix.** A leader that has given a task up enters in the log for how long no read has renewed it. See [the options](../the-giants-restart.md#a-new-leader-goes-on-with-the-same-wait).

**Cost.** One more entry for each such task and leader, in format 6.

**Left open.** No node is given up while no leader lasts for half of the job's span: `TestADeadNodeIsGivenUpThoughNoLeaderLastsATerm`. The live gang's leaders lasted 4 s in the mean, so that run might still fail.

**Test.** `TestElectionsNeitherPutOffNorHastenTheEndOfATaskThatIsGivenUp`, and `TestTheGiantStartsAgainThoughItsLeaderDiesMeanwhile`, whose limit fell from 39 s to 19 s.
