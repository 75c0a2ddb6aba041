# A job that a constraint kept off the largest node got too few licences

An independent tester (a model) had nodes of 64, 16, 16 and 16 processors. A job of 32 tasks with `--gres=gpu:8 --constraint old` got 8 licences for 16 accelerators, and started under a cap that powered 9. So did jobs that were given `Features` or `ExcNodeList` while they waited. It was a regression from 3880637.

**Cause.** The plugin counted the largest nodes first, whether or not the job could use them. Changes to those two fields were not counted at all.

**Fix.** A job that asks for a feature, a reservation, memory, disk, a layout of sockets, or any resource but plain accelerators gets at least the nodes of the partition's mean size, as it did before 3880637. Those are bounded by its tasks, so one large task still counts one node. A changed job is always counted so, since its record hides much of its request. A change to any of these fields, or to the excluded nodes, now has the job counted again.

**Set aside.** Counting the smallest nodes first is never short, but it would triple the licences of a job that asks for the large node, which could then wait for ever. An exact count needs Slurm's own choice of nodes, with its expressions of features and the features that nodes gain while they run, and a plugin runs before that choice.

**Cost.** Such a job of many tasks may again wait for more licences than it will use.

**Later.** The mean is not exact. On those nodes 48 tasks got 16 licences, where the old nodes need 24 and the new one needs 8. The plugin now reads each node's features and memory from `slurm.conf`, and counts only the nodes that suit the job. It keeps to the mean for a constraint with counts or brackets, for one that no node in the file meets, and for the other fields. [What is still open](slurm-busy-large-node.md) has its own entry.

**Tests.** `TestSlurmsJobThatIsKeptOffTheLargestNodeIsNotSizedByIt`, and `TestSlurmsJobWithAConstraintIsSizedByTheNodesThatSuitIt`. Both need a real Slurm to run the plugin.
