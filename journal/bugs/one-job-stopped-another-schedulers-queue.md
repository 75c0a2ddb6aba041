# One job that could not be powered stopped Slurm's or Kueue's whole queue

**Found by** an independent tester (a model), in three ways: beside a dead node whose peak left watts for 9 accelerators, in a narrow corridor, and by growing an elastic Job from 8 to 20 under power for 17. Each time the large job held the nodes, the quota or the spare watts, and a small one never ran. The first was a regression of 0.6.0.

**Cause.** The planner called a claim too large only by the caps. It knew that what is kept for silent nodes would not come free either, but answered as for any wait, and the connectors set aside only what is too large. It also measured a growth's added accelerators against an empty site, as if the Job's own could end. And the check never took a growth's quota, since an eviction stops the whole Job.

**Fix.** One function, `whenAlone`, says what each cap would have for a claim once every other job had ended. The search for a place, the verdict and the probes all use it, and the answer names the silent node or the corridor. The watts that are held for a restart of splay's own had been added to the silent peaks, and are now apart, since they do come free.

A growth now gives up its quota without an eviction. These ways were weighed, by Kueue 0.17.8's source:

| way | result |
|---|---|
| Evict it | The Job loses its work, even when a cut is what made the growth too large. |
| Lower its count of pods | Kueue sees a Job that is larger than its workload, and makes a new growth at once. |
| Mark the added pods as reclaimable | Kueue owns that field, and writes it back. |
| **Take the admission away, as Kueue does in a stopped queue** | The pods run on, and the growth stays out until its delay is removed. |

The first try left the growth out even after its delay was removed, until some other workload ended. Only the real Kueue showed that: it looks at a waiting workload again when its condition `Requeued` changes, so the check now writes that too.

**What it costs.** A Job whose growth is aside holds no quota for its running pods, and gets no new pods. A large job can give up its nodes during an agent's restart, if that node's peak is what it lacks. It loses no work, and returns once the node is heard.

**Tests.** `TestAClaimIsTooLargeJustIfNoOtherJobsEndWouldHelp` tries each size, and then ends the other job to see whether the verdict was right.

**Since then.** The part for a growth [was undone](a-job-whose-growth-is-aside-escapes-preemption.md).
