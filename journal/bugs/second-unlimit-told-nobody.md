# A second `splay unlimit` told the controllers nothing

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a restore, the operator ran `splay unlimit` again as the manual says, and then confirmed the cap with `--force` for another node. The limits allowed 21,183 W under a cap of 18,500 W.

**Cause.** The first run recorded the node as in the shadow, and the command took that to mean that its peak was reserved.

**Fix.** It enrols again whatever the record says, unless an agent is running in the shadow, since that reports for itself.

**Cost.** With the controllers down, it now waits 5 s and warns on such a node too. If the backup shows a job on the node, the controllers refuse and it warns: the command cannot vouch that the task has ended.

**Test.** `TestASecondUnlimitOfStandInCardsTellsTheControllersAgain`.
