# Jobs that waited for the corridor started outside it

**Found by** an independent tester (a model), on real processes with simulated accelerators. Five jobs were cancelled while they waited for the corridor, and the draw moved by 4,103 to 4,352 W under a limit of 1,500 W in 10 s that was shown as guaranteed.

We then wrote a search that cancels and preempts waiting jobs and restarts the processes around them. It found two more ways to the same end. The figures are simulated, from two nodes under that limit.

| cause | a swing that it gave | fix |
|---|---|---|
| A task that is to stop passes the agent's gate, so that its end can be reported. It then counted as running, which opens its accelerators with no order, and the next job found them open. A preemption, a time limit, a curtailment and another rank's failure all stop a task in the same way. | 2,696 W | A task that is stopped before it was let in is *withdrawn*, and opens nothing. |
| A new agent's accelerators count from idle to peak. A start on them was therefore no widening, and fitted a ledger that was far past its bounds. It needed only a restart of the agent. | 26,752 W | The ledger opens or warms no accelerator of unknown range while it is past a bound, or has yet to open. |
| A server that had just started gave no grant until it had the leader's contract. A new agent took that to mean that the site was not sealed, and started what was waiting. | 4,800 W | The server goes by the stored state meanwhile. An allocator gets that with its nodes. |

With the first fix alone, 38 of 96 seeds still passed the limit. With all three, none does.

**Wrong guess.** The search at first passed every restart of an agent. Its accelerators obeyed so quickly that their range was known again before the proposer's next plan. Each seed now draws their delay from 50 to 250 ms.

**The last 279 W.** With the first fix, one recorded run still passed its budget by 279 W for 0.13 s, while a node was 0.6 s late in releasing an ended job's accelerators. We read the cause from the code, and did not repeat that run. It lies in the simulation. A real command's simulated accelerators went on computing after the command had exited, until the node's next assignment reached the plant. The agent had rightly closed them at the exit, and the ledger had given their room to other jobs. The plant is now told as the agent is, which `TestSimulatedAcceleratorsStopAsTheirCommandEnds` shows.

**Cost.** A job that waits as its agent restarts now waits one window more, as the manual already said.

**Tests.** `TestNothingThatBefallsAWaitingJobPassesAGridsLimit` and `TestANewAllocatorTellsANewAgentThatTheSiteIsSealed`, with a planted bug for each fix.
