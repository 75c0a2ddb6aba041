# One feeder that could not lend stopped Kueue's workloads on the others

**Found by** an independent tester (a model), on real processes.

**How it showed.** A workload whose selector kept it to an idle feeder waited for another, whose network was slow.

**Cause.** The check for loans looked at every feeder, whether or not the gang could land there, and ran only after the search had ended.

**Fix.** It looks only where the gang may land, and the search goes on to the other feeders.

**Tests.** `TestAFeederThatCannotLendKeepsNoGangFromTheOthers`.
