# A curtailment that held again after a restore was not reported

**Found by** an independent tester (a model), who ended a curtailment after a backup, and then restored that backup with the history.

**Cause.** Of two records of one order the history keeps that with the earlier end, which a restore makes wrong.

**Fix.** The cluster's founding is a part of the record's key. The report shows the order once if it held throughout, and twice if it was ended and came back. Letting the later record win was simpler, but would have shown the time between as due.

**Cost.** None.

**Test.** `TestACurtailmentThatHoldsAfterARestoreIsReported`.
