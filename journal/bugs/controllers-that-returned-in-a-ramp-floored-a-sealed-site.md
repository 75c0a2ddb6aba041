# Controllers that returned in a ramp floored a sealed site

**Found by** an independent tester (a model), on real processes with simulated accelerators. The nodes kept a curtailment's ramp through an outage of 3 s, and as it ended the draw fell by 34 kW under a limit of 6 kW.

**Causes.** There were five, and each hid the next. The figures are simulated, from four nodes under a limit of 6 kW.

| cause | worst swing | fix |
|---|---|---|
| The leader took the ramp's next step while the nodes still counted as silent. It charged them at their highest allocation, which left a Part of 0, and then they all heard that. | 39 kW | A node that has heard of the order keeps the ramp alone, so its silence is excused until the ramp has ended, and is then counted at the ramp's pace. Every server follows that, so it outlasts a change of leader. |
| The cap is ordered 4.5 s ahead of the line, and nodes that are alone follow the line itself. They jumped by the lead as they returned. | 8.5 kW | The cap goes on from the line, and gains no lead while nodes are silent. |
| Nodes that returned after the ramp took the Part that had been lowered to make room for themselves. | 19 kW | They keep their least draws for 3 s. No room is made in a hurry while most of the site is silent. |
| A node took its own ceiling down from an allocation that had just fallen with the same line. | 6.4 kW | It counts from the allocation that it had as it heard of the cap in force. |
| The ledger had counted silent nodes where they were last heard, so it saw room to rise that there was not. | 7.6 kW | It lowers its past by what a returning node has fallen. |

**Wrong guess.** We first held the lead back whenever the cap in force lagged. With any silent node a recount takes longer than a step, so a node that had never heard of the order cost the lead too, and the curtailment was in force late.

**Cost.** If a node falls silent in a sealed site's ramp and stays so, the curtailment is shown as met later, by the ramp's length times the silent part of the feeder. Until then it rests on that node's own limits. An operator's cut, a failed accelerator and a node that was silent as the order came are made room for at once, as before.

**What is left.** A second order that comes during a partition, or the restart of every controller during one, counts the silent nodes at once. Nothing then shows that they know of the ramp. `TestASecondOrderDuringAPartitionKeepsAGridsLimit` shows the first.

**Tests.** `TestAnOutageThatEndsInARampKeepsAGridsLimit` and `TestAnyOutageAroundTheSteepestRampKeepsAGridsLimit`, which were seen to fail without the fix, and `TestASealedSiteMakesRoomForANodeThatStaysSilentInARamp`.
