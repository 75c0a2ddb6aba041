# A card's health comes from the driver

**The problem.** The agent kept a list of fatal Xids that stopped before Blackwell, and kept its verdicts in memory. On a stand-in driver, Xids 110, 143, 145, 149, 154 and 158 only logged a warning. A restart of the agent put a failed card back, and a job then ran on it.

**The invariant** is that a card which needs a reset gets no new job until something shows that it has had one.

| option | why not alone |
|---|---|
| A longer list | Xids 144 to 150 each have a harmless form too, so a list either misses faults or takes out sound cards. It still forgets at a restart. |
| The driver's recovery action (field 230) | It covers Blackwell and outlasts the agent. But an old driver lacks it, and nothing says that every fatal Xid sets it. |
| A record of fatal Xids on disk | It needs a sign of the reset, or the card is out for good. |

So splay uses the second, and the third for the Xids of its list. The action is read at the start, after each Xid and every 2 s, since the Xid that announces a change can come late or be missed. Three signs end a record: another boot, a count of energy that has begun again, or an action that the driver has withdrawn. The count can miss a reset if it has passed its old value by the time an agent starts. The card then stays out, and the log names the file to delete.

An Xid is put on record before any call is made to its card, since that call may hang.

**A limit from the BMC** is found by the same look. The card enforces the lower of that limit and splay's, so it shows only while splay's is higher. A raise that has yet to act looks the same, so the card must enforce one figure for 500 ms. Before, a job ran at half power with no reason given. The node reports the lowest such limit, for its reason and its jobs'. Lending the watts above it was rejected, since the BMC may lift it at any time.

**A reset.** The manual said to reset a card and then restart the agent. The driver refuses a reset while NVML is open or persistence mode is on (NVIDIA/NVSentinel, issue 1690, as read by a reviewer, a model), so the steps now stop the agent first. None of this has run on a real card.
