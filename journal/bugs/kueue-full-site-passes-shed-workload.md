# With no free accelerator, a workload passed every feeder, rack and curtailment

**Found by** an independent tester (a model), on real processes.

**How it showed.** A workload that was evicted for a feeder's cut was passed again while its pod was stopping, and began again with no watts.

**Cause.** A claim by size was weighed only against the accelerators that were free. With none, it put no load under any limit but the site's.

**Fix.** If too few are free beside those that are promised, the gang is weighed on all the nodes that it may get. On a full site it may therefore wait until accelerators come free.

**Tests.** `TestAWorkloadWaitsForItsFeederThoughNoAcceleratorIsFree` and `TestAGangWaitsForACurtailmentThoughNoAcceleratorIsFree`.
