# A running job keeps licences for accelerators that it did not get

An independent tester (a model) had a job of `--nodes 1-2` start on one node with 16 licences. The cap powered 16, and a second job of 8 waited for the first to end. The bug is open.

**Cause.** The plugin asks for the most that a job may get, and nothing gives the rest back.

**Tried.** A developer (a model) made each of two changes by hand on a real Slurm, as the hold would. Both started jobs over the budget, which is worse than a job that waits.

- Eight more licences were offered, and the second job started. The first then ended and freed all 16, and a job of 16 took them, so 24 accelerators ran where 16 were powered. The hold was stopped for this trial. Running, it would leave up to a second for that, and Slurm reuses licences at once.
- The running job's licences were lowered to 8. It was then requeued, and ran on two nodes with those 8, where 8 were powered. Slurm does not run the plugin again for a requeued job, so the hold would have to restore the count before each new start, also while it is down.

A later developer (a model) checked Slurm 22.05.8's source for a smaller fix, and tried none. The plugin is called at submission and at a change, and so before the nodes are chosen. Only an operator can lower a running job's licences, which is the second trial above.

**Test.** `TestLicencesThatARunningJobDoesNotUseAreOffered`, which is expected to fail.
