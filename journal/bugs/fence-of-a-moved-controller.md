# A moved controller opened a node that its old machine was powering off

**Found by** an independent tester (a model), on real processes.

**How it showed.** The leader began a slow fencing command and was then moved, with its old process left running. The new process came to lead, the node returned and took a job, and the old machine's command cut its power.

**The cause.** A controller took any fencing by an earlier boot of its own id to have died with that boot. After a move both boots run.

**The fix.** The closing records the controller's address, and only a later boot at the same address opens the node early. Otherwise the node waits out the command's minute. It costs one stored field.

**The test** is `TestOnlyARestartAtTheSameAddressEndsAFencingCommand`.
