# Nodes that were switched off hid a failure of splay

An independent tester (a model) had Slurm switch off two of four nodes, and then stopped the agents of the others. The hold reserved both, so no job could start on a node that was on.

**Cause.** [The fix for sleeping nodes](slurm-sleeping-nodes.md) left them out of the silent agents, but not out of all the agents, so they counted as healthy.

**Fix.** Both counts are of the nodes that are on.

**Cost.** If only one node is on, its silence is that of most agents, and it is not reserved.

**Test.** `TestNodesThatAreSwitchedOffHideNoFailureOfSplay`. The earlier fix's test expected the only node that was on to be reserved, which is this bug. It now has a healthy node beside that one.
