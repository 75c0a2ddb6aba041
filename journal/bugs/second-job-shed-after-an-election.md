# After an election a second job was shed for the same cut

An independent tester (a model) restarted the controller while a shed Slurm job wrote its checkpoint. The other job was requeued too.

**Cause.** Only the leader knew that the job was leaving, and the connector had said so once.

**Fix.** The Slurm service lists every job that is completing in each call, which also covers one that its user has cancelled. The Kueue check lists the evicted workloads, and repeats those that the leader says are still stopping. A new leader keeps a curtailment's marks until it has heard their scheduler, for up to 10 s.

**Cost.** A deleted workload that is still stopping is forgotten if the check and the leader both restart meanwhile.

**Tests.** `TestAJobIsListedAsEndedForAsLongAsItIsStopping`, `TestAWorkloadIsListedAsEndedForAsLongAsItMayBeStopping` and `TestAGangThatIsShedAheadOfACurtailmentStaysAway`.
