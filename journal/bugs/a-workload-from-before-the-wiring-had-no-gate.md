# A workload from before the wiring had no gate

**Found by** a model. If a wiring or a feeder came after a Kueue workload was passed, a pod that replaced one of its own could land beneath a spent limit.

**Cause.** Pods were labelled for the gate only if their nodes were beneath unlike caps at that time, and Kueue takes no label later.

**Fix.** All are labelled, unless every node is in the shadow.

**Cost.** A site of one feeder now has the gate's costs too. A pod that replaces another waits for the controllers, and a Job can make none while the check is down.

**Test.** `TestAWorkloadThatIsPassedBeforeTheWiringCanBePlacedLater`.
