# One user's failed epilogs set every node aside

**How it showed.** An independent tester (a model) found this while trying to break [an earlier fix](one-user-set-nodes-aside.md). A plain user's job made the site's epilog fail wherever it ran.

**The cause.** Only failed prologs were bounded. That bound also counted nodes that take no jobs, and let a user keep a site's only node aside for good.

**The fix.** Both scripts count toward a third of the open nodes, and the last open node is set aside only for a user's first failure in an hour. The bound alone would let a bad node that stays open draw in that user's whole queue. So a failure past the bound paused the user's starts for 15 s. That proved wrong, and [was replaced](a-second-bad-node-stalled-its-user.md).

**The cost.** A node that is bad and stays open can take one job of another user's before it is set aside. With a prolog, that job does not begin.

**The tests.** `TestAUserWhoseJobsFailEveryEpilogWaitsAndOthersDoNot`, `TestOneUserHasTheLastOpenNodeSetAsideOnlyOnce`.
