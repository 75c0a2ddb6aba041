# A run's verdict called a right refusal a broken promise

**Found by** an independent tester (a model), with `splay sim`. A job of 32 accelerators under a cap of 28 kW was rightly refused, and the verdict was that it had been refused though it fit. Jobs that rightly waited for watts were said to be left on an idle site.

**Cause.** The verdict counted accelerators and nodes, and knew of no cap.

**Fix.** A job now fits only if the site's cap and the feeders' caps are sure to power it at the least level, beside the running jobs. Around an order for a new cap the lower one counts, since a second tester had a job refused just before a raise arrived.

**Cost.** The count takes every accelerator for the costliest kind, and a capped feeder by whole nodes. So on such sites a wrong refusal near the limit is not caught.

**Test.** Six rows of `TestEachCheckCanFailAndEachExcuseHolds`, on both sides of the limit.

## Named limits and protected jobs

The same false verdicts came back with those, since every job counted at the least level under the caps alone.

| option | verdict |
|---|---|
| Excuse every wait on a site that has either. | It would catch no stopped queue there. |
| Believe the reason that splay gives for the wait. | The judge would share the admitter's mistakes. |
| Record where each job runs. | It is exact, but `jobs.csv` and every rival policy would have to say so. |
| **Take the running jobs to be where they are most in the way.** | Chosen. `record/powered.go` has the count. |

My first count took each limit as one pool, and was wrong on several of 300 random sites. splay divides a limit among the feeders beneath it, and a source among its pairs too. With that, 0 of 200 sites had a false verdict.

**It can still fail.** `TestAWaitIsABreachJustWhenTheWattsAreSureToBeThere` has eight kinds of wait, each a breach at some figure and none at a watt less. `TestSearchForAWrongVerdictOnWaitingJobs` forges a wait for a job that really started, which is caught on 10 of 12 sites. The count misses a job that fits only if it is spread more thinly than it need be, or only in the gaps that the running jobs happen to leave.
