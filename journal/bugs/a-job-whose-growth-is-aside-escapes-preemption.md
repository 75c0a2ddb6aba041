# A Job whose growth is aside escapes preemption

**Found by** an independent tester (a model). With power for 17 and a quota of 20, an elastic Job of 8 was grown to 20, and its growth was set aside. An urgent Job of 16 then got quota with no preemption, and waited for watts for as long as the other ran. 0.6.0 preempted it.

**Cause.** The check takes the growth's admission away, and the old workload has finished. So the running pods belong to no workload that holds quota, and Kueue has no victim.

**Fix.** [The earlier fix](one-job-stopped-another-schedulers-queue.md) is undone for growths, which keep their quota as in 0.6.0. The new bug was the worse: it passed a quota, and any user could bring it about to keep a Job from preemption. The old one only makes others wait, as they would if the growth ran.

These ways to mend both were read against Kueue 0.17.8's source, and none was built.

| way | why not |
|---|---|
| Cut the admission down to the pods that run. | Kueue's webhook lets an admission be set or removed, and never changed. |
| Remove it, and write a smaller one. | The workload that waits for quota is the reason for doing so, and Kueue may give it all of the quota between the two writes. |
| Revive the old workload, and then remove the growth's admission. | Kueue finishes the old one again whenever it sees both with quota. In the other order there is the same gap. |
| Evict the Job when one of a higher priority waits for watts. | The queue still passes its quota, and the check would have to copy Kueue's policies of preemption. |

**What it costs.** The old bug is open again: a growth that is too large holds quota that it cannot use.

**Tests.** `TestAJobWhoseGrowthIsTooLargeGivesWayToAnUrgentWorkload`, and beneath a real Kueue `TestKubernetesGrowthWaitsForItsWattsAndCanBePreempted`. `TestAGrowthThatIsTooLargeLeavesTheQuotaOfWhatItAddsToOthers` is expected to fail.
