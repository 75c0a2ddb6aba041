# A short job was billed next to nothing when its agent was killed

**Found by** an independent tester (a model), as a lead. In a repeat on real processes with simulated accelerators, the agent was killed about 2.5 s into a job of 3 s, which was billed 345 J. After the fix it was billed 31 kJ.

**Cause.** A meter is sent every 3 s, and only what had been sent was kept for the next agent. Even an agent that was stopped in good order dropped the rest.

**Fix.** The agent keeps its running tasks' counts every half second, and once more as it ends.

**Cost.** A node with running tasks writes one small file about twice a second, with no sync and off the agent's loop. Sending the meters that often would have loaded the leader instead.

**Tests.** `TestAShortTasksCountIsKeptBeforeItIsSent` in `agentd`, and `TestACountThatWasNeverSentPassesToTheNextAgent` in `agent`.

## Still open: the time without an agent

Nobody reads the sensors while an agent is down or frozen, nor counts for a task before a new agent has its first lease and assignment. The task runs on at its floor, its bill leaves that time out, and nothing marks the bill. `TestATaskThatOutlivesItsAgentIsBilledForTheTimeWithoutOne` shows it. No fix was built. These were weighed:

| option | why not |
|---|---|
| Bill the gap at the floor, or at the last draw | It is a guess, and charges too much for a job that was idle. A bill that is too high is worse than one that is too low. |
| Let the guard count | It does not read for the tasks, and may be gone together with the agent. |
| Keep each card's energy counter with the counts, and bill its rise | This is the likely fix, and is exact for a task that outlasts the gap. It needs a new call to the driver, a counter in the simulated cards, a rule for a driver that was reloaded, and one for a task that ended in the gap. There was no time to build and test it. |
