# Two users whose jobs failed every script had every node set aside

**Found by** a developer (a model), as the cost of [an earlier fix](a-second-bad-node-stalled-its-user.md).

**Cause.** A node could be set aside for only one user, so a second user's failure set it aside for everybody, whatever that user kept aside already. The gauge `splay_nodes_set_aside` also left out the nodes that were aside for one user.

**Fix.** A node can be aside for up to 16 users, and each user's bound holds there too. The gauge counts such nodes.

**Cost.** A node that really is bad is tried by more users before it is closed to all. The alert now fires for one user's nodes too.

**Test.** `TestUsersWhoseJobsFailEveryPrologLeaveNodesToOthers`, which was seen to fail without the fix.
