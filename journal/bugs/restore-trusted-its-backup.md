# A restore trusted what its backup said

**Found by** independent testers (models), on real processes. The draws are those of simulated accelerators.

| how it showed | cause | fix |
|---|---|---|
| A cut to 9 kW was "in force" at 14.7 kW, beside nodes that were newer than the backup or that had been given allocations since. A node that the backup had locked out did the same. | Each figure was proved from the backup's records. | Nothing is in force or met in the hold, unless a wiring lists the machines and each has reported. |
| A node that the backup had revoked drew its allocation over a confirmed cap, and another ran a job a second time. | It was taken to be idle for good. | It is unreported and unsettled like the rest. |
| A moved node's peak was reserved on its old feeder. A wiring that left out a live node was accepted. A rack of 14 kW had 16.6 kW reserved. | The hold skipped the wiring's checks, and nothing ran them later. | A node that has reported is judged at once, and the confirmation judges all, against the named limits too. |
| Renaming a rack in the hold ended its lowered cap and its curtailment. | The same. | Such a file is refused. If the restore itself is given one, the orders are kept aside, and stop the confirmation until they are lifted or have their limit back. |
| A backup from under the floors could not be restored. | A stand-in's floor of 0 W was refused. | It needs no room. |
| A job was shed for an order that had been withdrawn. | Its nodes were sent the backup's time to stop it. | Those times are cleared, and nothing is shed in the hold. |
| One rank of a gang began while another's prolog was failing. | Every waiting gang was taken as released. | It still counts as one that may have begun, but its barrier opens only when all have claimed or a rank is known to have begun. Agents say which have. |

**What was tried.** The first rule was that nothing at all is in force before the confirmation. That makes a true answer fail on a wired site whose nodes have all reported, and a raise fail on any site, so scripts that follow the manual would stop half way. A raise to more than all known nodes can draw, or any cap where no node is known, now exits with 0, and says only that it is ordered. Leaving a gang unreleased was also considered, but such a gang is called off as one that never began, which could run it twice.

**Cost.** A revoked machine must be removed or heard before the backup's jobs start. A curtailment that needs jobs shed is missed until the confirmation. A cut in the hold usually exits with 3. An agent that starts makes one call for each rank of a gang that it runs.

**Still open.** With no wiring, nothing shows a silent machine that is newer than the backup, or a silent node whose base has risen since. `splay cap confirm --nodes` checks the operator's list and refuses a node that has not reported, and at a terminal the command insists on it. To insist always would close the gap, and would break every script that restores such a site, at the moment when it is needed. So a script was only warned, until [the nodes were made to vouch](a-script-confirmed-a-restore-blind.md).

**Tests.** Those in `internal/cluster/state/unaccounted_test.go`. `TestARestoreKeepsAGridsLimit` shows what is open.
