# A short job was billed next to nothing when its agent was killed

**Found by** an independent tester (a model), as a lead. In a repeat on real processes with simulated accelerators, the agent was killed about 2.5 s into a job of 3 s, which was billed 345 J. After the fix it was billed 31 kJ.

**Cause.** A meter is sent every 3 s, and only what had been sent was kept for the next agent. Even an agent that was stopped in good order dropped the rest.

**Fix.** The agent keeps its running tasks' counts every half second, and once more as it ends.

**Cost.** A node with running tasks writes one small file about twice a second, with no sync and off the agent's loop. Sending the meters that often would have loaded the leader instead.

**Tests.** `TestAShortTasksCountIsKeptBeforeItIsSent` in `agentd`, and `TestACountThatWasNeverSentPassesToTheNextAgent` in `agent`.

## The time without an agent

Nobody read the sensors while an agent was down or frozen, nor counted for a task before a new agent had its first assignment. The task ran on at its floor, and its bill left that time out. These fixes were weighed:

| option | verdict |
|---|---|
| Bill the gap at the floor, or at the last draw | It is a guess, and charges too much for a job that was idle. A bill that is too high is worse than one that is too low. |
| Let the guard count | It knows of no tasks, and may be gone together with the agent. |
| Keep each card's energy counter with the counts, and bill its rise | This was built. |

**Fix.** Twice a second the agent marks each task's count beside its cards' counters, and keeps the mark with the counts. After a gap of a second or more it brings the count up to the mark plus the counters' rise. Since it sets a total and adds no amount, no crash can bill a gap twice. It first waits 2 s for the runner to confirm that the task still runs, because just after a pause it has not noticed an end. A counter that has fallen, as after a reload of the driver, or has leapt, or whose card's sensor is not believed, adds nothing. The mark is lowered by the counters' greatest age and by the ballast that the lease still allowed.

These are from real processes on the stand-in driver, with 8 cards at 200 W and the agent away for 12 s:

| the agent is | drawn | billed |
|---|---|---|
| killed | 33.6 kJ | 33.4 kJ |
| frozen | 33.6 kJ | 33.7 kJ |
| killed, and the task ends 1 s before it is back | 24.0 kJ | 23.7 kJ |

**Cost.** Each card gets one more call to the driver every 250 ms, for the field `NVML_FI_DEV_TOTAL_ENERGY_CONSUMPTION`. That has been tried only on the stand-in, so how long it takes on a real card is not known. `meters.json` has a new field, which other agents ignore.

**Tests.** `TestATaskThatOutlivesItsAgentIsBilledForTheTimeWithoutOne` and `TestAGapThatIsInDoubtIsNotBilled` in `agent`, and `TestMarksPassThroughTheDiskToTheNextAgent` in `agentd`.

Adopted jobs were at first billed in this way too. [That was undone](adopted-job-billed-for-another.md).

## Still open: a task that ends in the gap

The rise of a counter does not say how much came before the task's end, so two nodes with the same readings can owe different bills. The agent bills only what is certain: the rise, less all that the floors allow from the end on. That is most of the gap if the end came late in it, and nothing if it came early. A task on cards with no counter gets nothing, and neither does one whose agent died within half a second of its start.

Taking off the cards' present idle draw would come closer, but a few watts of error over a day's outage would outweigh a short job. An exact bill needs a reading at the end. Only the supervisor is there, and it would have to load the driver in every task, where a hung card could hold up the result. `TestATaskThatEndsLongBeforeItsAgentReturnsIsBilledInFull` is expected to fail.
