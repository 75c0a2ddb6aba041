# A run's verdict missed a gang that waited although it fitted on busy nodes

**Found by** a developer (a model), as what an earlier fix of the verdict left. An even job that needed gaps on several nodes, or any gap under feeders' caps, could wait for ever with no breach.

**Cause.** The verdict counted only empty nodes, or one gap that the mean of what was free proved.

**Fix.** It works out the job's shape by the manual's rule, in `record/shape.go`. Where the records have the running jobs' places, it counts the nodes that have both room and watts. Otherwise it takes those jobs to spoil as many nodes as they can. It still calls a wait a breach only if it can prove the fit, so on a site of several kinds it counts as before.

**Cost.** None to a cluster.

**Test.** `TestAWaitIsABreachIfAGangFitsOnlyOnBusyNodes`.
