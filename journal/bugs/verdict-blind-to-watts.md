# A run's verdict called a right refusal a broken promise

**Found by** an independent tester (a model), with `splay sim`. A job of 32 accelerators under a cap of 28 kW was rightly refused, and the verdict was that it had been refused though it fit. Jobs that rightly waited for watts were said to be left on an idle site.

**Cause.** The verdict counted accelerators and nodes, and knew of no cap.

**Fix.** A job now fits only if the site's cap and the feeders' caps are sure to power it at the least level, beside the running jobs. Around an order for a new cap the lower one counts, since a second tester had a job refused just before a raise arrived.

**Cost.** The count takes every accelerator for the costliest kind, and a capped feeder by whole nodes. So on such sites a wrong refusal near the limit is not caught.

**Test.** Six rows of `TestEachCheckCanFailAndEachExcuseHolds`, on both sides of the limit.
