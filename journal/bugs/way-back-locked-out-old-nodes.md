# The way back to 18f9e967 locked out the nodes of a cluster with no era

An independent tester (a model) found it in [the fix that gives those nodes credentials of their own](twins-with-no-era.md). After the backup from before the upgrade was restored with 18f9e967, a node was down and `splay cap confirm` refused. In one run of two, the node's task was stopped.

**Cause.** 18f9e967 takes the new credential for that of a node which the restore has forgotten.

**Remedy.** No code changed, since that release cannot, and any credential that it accepts for such a node is the shared one. Keeping the shared one in `node.json` for an old agent to find was considered and not tried: it changes the record's format, and every agent would still have to be stopped and replaced before the restore. The manual's way back and the changelog now have the step, which is `splay agent renew` on each node.

**Cost.** Going back takes one more command on each node of such a cluster. A node whose agent is left running can lose its tasks.

**Test.** There is none in the repository. The tester's script passed with that step on real processes, on a cluster that 36032d4 had founded.
