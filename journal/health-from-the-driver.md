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

## The rules in detail, as of 0.6.0

The agent keeps the Xids that put an accelerator out of service in `faults.json` in its data directory, so a restart forgets none. On a full disk it keeps them in the names of empty files beside that one. It takes an accelerator for reset if the machine has booted, if its count of energy has begun again, or if the driver has withdrawn a recovery action. If a reset shows in none of those ways, delete the file while the agent is stopped.

The accelerators that have passed their limits are kept in `meters.json` beside it. One is taken for reset if the machine has booted, if its count of energy has begun again, or if its limit has gone back to the default while no agent ran.

A limit that is found at `floor_w` is set back, but is not reported, since the agent and the backstop set it whenever the guard is late.

An accelerator that is out of service may be stuck at any limit, so every start counts it at its peak, unless it is idle and its node knows that it is at its floor. Under a tight cap, jobs then wait until you reset it or remove its node. While its node is silent, gets no answers or is revoked, the same watts are leased to nobody, so running jobs slow down too. That includes an accelerator that is still in service, if the node's last renewal named it as bad. Only the guard knows the limit of an accelerator that does not answer. That is handed on after a crash of the guard or of the agent, and after `systemctl restart splay-agent`, which sends SIGHUP. After a stop the accelerator may have been reset, so it counts at its peak.

From its first fault until it goes out of service, or has had no fault for a second, an accelerator is doubtful. The queue then treats it as out of service, but waits up to 3 s before it preempts any job.

An accelerator that is out of service for passing its limit counts at the most that it drew then, until its job ends.
