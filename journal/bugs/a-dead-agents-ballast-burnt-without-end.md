# A dead agent's ballast burnt without end

**Found by** a developer (a model), in simulation. Two sealed nodes still burnt nine minutes after their job had ended.

**Cause.** Only a keeper lowered a least draw, and it reaches a guard only through the agent.

**Fix.** The guard asks each accelerator whether it has a job. One with none draws exactly its least draw, so the width that the ledger still counts for it is unused, and it can fall by that much in each window with no word from anybody. The keepers also leave 2% of a silent node's part free, so that an accelerator of no width comes down too. The guard keeps the next agent's file up to date.

**Rejected on paper.** A live keeper could make more room, but the guard cannot know that there is one. To lower the limits of accelerators that still have jobs would slow those to the floor.

**Wrong guess.** To keep the 2% from a node's third silent second took room that no fall could yet use, and failed two of the corridor's tests.

**Cost.** Ballast of no width takes hours to go. Work that another scheduler starts on such an accelerator has its lowered limit until the agent is back. No real accelerator has been tried.

**Test.** `TestASealedNodeWhoseAgentIsDeadStopsBurning`, which is simulated and was seen to fail without the fix.

**A frozen agent** was left out at first. The guard now begins the same fall when an order runs out. If the agent resumes, the guard keeps the lower least draws and tells it of them, as it does after a late order, so they do not jump back. The same test has both cases. A power floor stays if no process is left on the node, as its limit does.
