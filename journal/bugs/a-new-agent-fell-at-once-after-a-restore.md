# A new agent took a sealed node to its floor at once after a restore

A sealed node [comes down in steps](a-restore-floored-a-sealed-site-at-once.md) before it joins a restored cluster. One whose agent had restarted since the old cluster stopped fell in one step instead, past a limit of 4 kW, on real processes with simulated accelerators.

**Causes.** There were two, and the second hid behind the first.

| cause | fix |
|---|---|
| The descent's pace and the accelerators' settings came only with grants, and no server gives the new agent one. | The agent takes both from the record that the last guard left. That record already has the window, a fixed part of the node's watts in it, and each accelerator's width. The agent also takes up the last one's tasks, as it does for a curtailment, so a cancellation still reaches them. |
| A new agent checks in through the API as it starts. A restored cluster takes that report to mean that the node has given up its allocation, so the agent then gave it up. | An agent that inherits a corridor checks in only once it has a lease, or has descended. It waits 3 s at most for a server that does not answer. |

**Wrong guess.** We thought that the guard's record would not do, since it does not say which accelerators have jobs. The descent needs only the top of each one's range, which is its least draw plus its width.

**Found on the way.** The tasks that an agent leaves for the next were written only when the assignment's version changed. A task that has waited for the corridor begins with no new version, so a new agent under a curtailment could have ended it. They are now written when their number changes too.

**What is left.** A node that is newer than the backup still falls at once. The restored cluster has no record of it, and once it hails counts on its being at its floor. To let it descend, the cluster would have to reserve its peak until it says that it has arrived, and the answer to a hail would have to say whether anything hurries it. We worked that through and did not build it, since a mistake there passes the cap, which outranks the swing. `TestASealedNodeThatIsNewerThanTheBackupComesDownInSteps` shows it.

**Tests.** `TestASealedNodeWhoseAgentRestartsAfterARestoreComesDownInSteps` and `TestASealedNodeWhoseAgentRestartsAfterARestoreReachesItsFloorAtTheGridsPace` fail with either cause. `TestACancellationReachesASealedNodeThatDescendsUnderANewAgent` covers the tasks.
