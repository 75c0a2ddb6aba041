# A workload that was admitted in part did not return to the queue

An independent tester (a model) had Kueue admit a Job of 24 accelerators with 16. It was set aside under a cap that powered 8, and stayed so on an empty site that powered 17.

**Cause.** Kueue erases the admission on eviction, and the check then measured the whole spec.

**Fix.** The workload returns when the caps can power the size that it was refused with, or its spec if that is now smaller. The size is read from the check's own message, which Kueue leaves alone while the state is Pending. So it outlasts a restart, and works for workloads that were set aside before this change. A workload that waits for quota now counts with its `minCount` when the check asks whether a smaller one could run.

**Set aside.** Returning as soon as the `minCount` fits would loop, since Kueue admits as many pods as the quota allows, and could preempt others each time.

**Cost.** The words of that message are now a stored format.

**Test.** `TestAWorkloadThatWasAdmittedInPartReturnsWhenThatPartFits`.
