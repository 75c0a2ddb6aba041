# A Job whose growth is aside escapes preemption

This bug is open.

**Found by** an independent tester (a model). With power for 17 and a quota of 20, an elastic Job of 8 was grown to 20, and its growth was set aside. An urgent Job of 16 then got quota with no preemption, and waited for watts for as long as the other ran. 0.6.0 preempted it.

**Cause.** The check takes the growth's admission away, and the old workload has finished. So the running pods belong to no workload that holds quota, and Kueue has no victim.

**Why it is open.** These ways were weighed, and none was tried.

| way | why not |
|---|---|
| Evict the Job when one of a higher priority waits for watts. | The check does not read a ClusterQueue's policy, so it would end Jobs that their site never preempts. With that permission, this is the likeliest fix. |
| Let the growth keep its quota, as in 0.6.0. | One growth then stops every Job of its own priority, beside idle nodes. That seemed worse. |

**Test.** `TestAJobWhoseGrowthIsAsideGivesWayToAnUrgentWorkload` is expected to fail.
