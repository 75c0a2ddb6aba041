# A task that ended without an agent was billed for later work

**Found by** an independent tester (a model), on real processes with mock cards, as a regression from [billing the time without an agent](bills-across-an-agents-restart.md). The agent was stopped and `splay unlimit` was run. A task ended, other work ran at full power, and the agent came back. The task drew 8 kJ and was billed 63 kJ.

**Cause.** The agent takes off what the floors allow after a task's end, and bills the rest of the counters' rise. That assumed that the floors held.

**Fix.** `splay unlimit` and `splay calibrate` drop the marks from which a gap is billed, before they lift a limit. Limits can also be lifted by hand or be ignored, so an ended task gets nothing of a rise that passes what the floors allow over the whole gap.

**Cost.** After either command, a task that still runs is not billed for its time without an agent.

**Tests.** `TestLiftingTheLimitsLeavesTheTimeWithoutAnAgentUnbilled` in `agentd`, and `TestAnEndedTaskIsNotBilledForLaterWorkAboveTheFloors` in `agent`.

## Still open: brief work above the floors

If the limits are lifted by other means, and work that splay did not start passes the floors so briefly that the whole gap stays under them, the ended task is billed for the excess. The counters then read just as if the task had drawn more. Its bill stays within about what its floors allowed it.

Allowing for the peak after an end would close this for most cards. But it would take much of the gap off every task that ends in one, which is far more common, so it was not done. `TestAnEndedTaskIsNotBilledForBriefWorkAboveTheFloors` is expected to fail.
