# A restore believed what the backup said of its nodes

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a restore, a forgotten job in its grace period shared its cards with a new one, and a job's next attempt began beside one that still ran on another node. A card that had been lost since the backup got a job. A node that had gone into the shadow drew its peak with only its floor reserved, and one that had changed to `adopt` was given a job that never started.

**The cause.** A node told its facts when its agent started and when they changed, and a restore is neither. The controllers knew nothing of tasks that they had not assigned.

**The fix.** A restore marks every node as unsettled. An agent enrols again whenever its assignment comes from another founding, and names that founding once it runs no task but the assigned ones. An unsettled node gets no job, and while there is one, no job of the backup starts. A refused report is repeated, and a node whose peak no longer fits blocks `cap confirm`.

| option | verdict |
|---|---|
| The node starts no task while an unlisted one lives | It keeps the cards apart, but not two attempts on different nodes. |
| Each node lists its stray jobs, and only those wait | A silent node lists nothing, so all must wait for it anyway. It would save only the length of a grace period. |
| Refuse `splay release` until all have checked in | One dead node would hold new jobs too. |
| Hold only the backup's jobs | Chosen. |

A second tester found that a node which was revoked before the backup held those jobs for ever, since it can never check in. It can have no later attempt either, so it was left out. [That was wrong](restore-trusted-its-backup.md), since its name may have passed to another enrolment.

**The cost.** The backup's jobs wait for the longest grace period of a forgotten task, and for a dead node until it is removed. An agent of c5e4e74 never checks in. Each node enrols once or twice more after a restore, and once more in its first run.

**The tests** are `TestNoJobOfABackupStartsUntilEveryNodeHasCheckedIn`, `TestANodeThatChangedItsModeAfterABackup`, `TestAJobInDoubtAfterARestoreHoldsBackNoOther` and `TestARestoredClusterWaitsForTheTasksThatItHasForgotten`.

A node that was enrolled after the backup cannot check in, and has [an entry of its own](restore-forgot-a-node.md).
