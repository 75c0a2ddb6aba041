# A task that never started lit ballast on a lent floor

**Found by** seed 242 of `TestStandingSearch`, in simulation. An idle node drew 410 W over its idle draw while it had lent 2,400 W of its floor.

**Wrong guess.** It showed on a site whose nodes were to stand, and was listed as a fault of standing. The node never stood, and any sealed site with `node_idle_w` had the bug.

**Cause.** A task waited for the node's floor, and the corridor ordered ballast of 505 W for its two accelerators. The agent held that order back, as it does on a node that has no task and lacks its floor. The job was then told to stop. Such a task is taken at once, so that its end can be reported, and the agent took any task for proof that it had the floor. The ballast burnt until the task had left the list.

**The same kind.** An earlier fix had closed this for a site that is not sealed, by a flag that says that the node has had its floor. But a new agent sets that flag whenever the last one was given a task, even one that never started. So a restart at that moment lit ballast too, sealed or not. No search had found that.

**Fix.** A task that is to stop proves nothing. A node whose pledge leaves it under its floor burns only if it has some other task, or if this agent has itself had the floor on a site that is not sealed.

**Rejected.** To demand the floor of every node would take the ballast from light jobs that lend under a rating. It would also stop the descent of a new agent that has no server after a restore.

**Tests.** `TestATaskThatNeverStartsLightsNoBallastOnALentFloor` has the four cases, of which three failed without the fix. `TestAnIdleNodeThatHasLentItsFloorDrawsAsAnIdleOneAsItsSiteStarts` keeps the seed.
