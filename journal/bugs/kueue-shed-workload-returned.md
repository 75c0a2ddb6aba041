# A workload that was shed returned at once, without end

An independent tester (a model) cut the cap under two workloads. The evicted one was passed again twice a second, and the other was evicted too.

**Cause.** An evicted workload keeps its gang's name. The state takes a gang's admitted accelerators off its reservation, so the dying pods paid for the new ones. The claim also ended the gang's count as leaving.

**Fix.** A claim says how many of its accelerators have yet to start. The leader enlarges it by whatever else runs under that name, and counts the gang as leaving until it is held again. For a scheduler that does not say, having listed the gang as ended does the same.

**What failed.** Waiting until nothing runs under the name is simpler. It was not built, because pods outside Kueue may share a `splay/gang`, and the workload would wait for those for ever.

**Cost.** A workload that returns needs watts for both its starts until the old pods have gone. Two that return together may be passed on the same spare watts, and the later pod then waits on its node for its own predecessor's.

**Tests.** `TestAGangThatWasShedDoesNotReturnOnTheWattsOfItsOwnPods`.
