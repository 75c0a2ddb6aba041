# A workload that was too large kept Kueue's quota

An independent tester (a model) found that no small job could then start on an idle site.

**Cause.** A check that is Pending leaves the quota taken.

**Fix.** The check evicts such a workload before it has started, and keeps it out of the queue until it fits. The state Retry failed: with a delay Kueue 0.17 keeps the quota throughout, and with none the workload could take it again at once. Kueue cannot clear a delay that another has written, so the check removes it, and such a workload waits for as long as the check is down.

**Tests.** `TestAWorkloadThatIsTooLargeGivesUpItsQuotaUntilItFits` and `TestKubernetesWorkloadThatIsTooLargeLeavesItsQuotaToOthers`.
