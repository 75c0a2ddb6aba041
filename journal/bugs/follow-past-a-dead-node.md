# `logs -f` never left a dead node

An independent tester (a model) killed the node of a job that `splay logs -f` was following. The job ran to its end elsewhere, and the command went on asking the dead node.

It moved to the next attempt only on reading the end of the present one, which only that node can give. A node that was removed or revoked ended the command with an error for the same reason.

After a failed read the command now asks about the job. If the controllers answer before and after a further failure, and the attempt is over, it says that the rest of that attempt is left out and goes on to the next. If there is no next, it fails. The cost is that a node which is away for two timeouts around an attempt's end is not waited for; `--attempt` reads that output later.

`TestFollowingOutputGetsPastALostNode` shows it.
