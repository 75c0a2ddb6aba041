# A restore stopped for every node that was newer than its backup

**Found by** an independent tester's script (written by a model), which restores, confirms, releases, and only then enrols a newer node again.

**How it showed.** `splay cap confirm` refused while that node called, though its floor fitted the cap many times over. The site stayed at its floors until the operator had visited every such machine. When the two commands did succeed, they took 5 s and not 2.5 s.

**The cause.** [The earlier fix](restore-forgot-a-node.md) knew only the node's name, so it could refuse but not reserve. The 5 s came from tickets: a change is sent back once to fetch its ticket, and that happened after the listening, so both calls listened. `splay nodes remove` had the same fault, and the confirmation's wait for check-ins was doubled too.

**The fix.** A hail now carries the node's feeder, mode and hardware, and says when a disowned node has no process of any task left. The two commands list each caller under a new id that its old credential does not fit. The record reserves the floor and is unsettled, so the backup's jobs wait until the node's tasks have ended. They refuse only if the floor does not fit or the name is taken. The node takes over the record when it enrols again. While the old credential still calls, no other machine can take the record and nobody can remove it, unless it is revoked first. A change that waits draws its ticket beforehand.

| option | verdict |
|---|---|
| List a node whenever it hails | It would also cover a node that is first heard after the release. But the stolen key of a node that was removed long ago could then reserve the whole cap again after every removal. |
| Keep a sum of watts, and no record | Nothing would tell when to give the watts back, and the node's own enrolment would count them twice. |
| List it in the two commands | Chosen. |

**The cost.** One more field in a node's record and in a command, from format 2. An enrolment that takes over a record listens for 2.5 s. If the forgotten node's agent is down, another machine with its name and hardware can take the record.

**The tests** are `TestAForgottenNodeHasItsFloorReservedAndHoldsTheBackupsJobs`, `TestAForgottenNodeNeedsRoomAndAFreeName`, `TestAJobOfABackupWaitsOnlyForTheTaskOfADisownedNode`, `TestOnlyAForgottenNodeItselfTakesOverItsRecord` and `TestARemovalDrawsItsTicketBeforeItListens`. `TestARestoreWaitsForANodeThatIsNewerThanItsBackup` now expects its refusals under a cap that the floor does not fit.
