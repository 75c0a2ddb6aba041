# A workload was evicted because another of its gang allowed that

An independent tester (a model) joined Jobs of the priorities 1000 and -10 by `splay/gang`. A cut evicted both.

**Cause.** A gang was offered if any of its workloads allowed it.

**Fix.** It is offered only if all do, including those in queues that have no check, and no workload is evicted unless it allows that itself.

**Cost.** Such a gang sheds nothing. The leader knows a gang's accelerators but not whose they are, so it could not tell what a part would free under a feeder or a rack.

**Tests.** `TestAGangIsShedOnlyIfAllItsWorkloadsAllowIt`.
