# A job with no accelerators gets no opening

An independent tester (a model) had a feeder's cap close an idle node. A job of one processor waited beside it for ever, where one with an accelerator started in seconds. The bug is open.

**Cause.** `squeue` prints `(null)` for no licences. The hold took that for a licence that nobody has, and left the job out of its queue.

**Tried, and undone.** Commit 9bb2baf gave such a job an opening like any other. A second independent tester (a model) then queued a job of 8 accelerators before the plugin was installed. Every cap can power a need of 0, so the hold opened a node whose feeder could power none, and the job ran at 229 W a card, where the least level is 350 W. An opening for a true job of processors would let such a job in too, since no count of licences holds it. A start over the budget is worse than a wait.

So no job without a licence of splay's gets an opening now. That includes one that has only other licences, or is excused its own, which could get one before. A fix must first know that no waiting job can get accelerators without a licence, by any option or by its partition.

**Tests.** `TestNoNodeIsOpenedForAJobWithNoLicence`, and `TestAJobWithNoAcceleratorsIsGivenAnOpening`, which is expected to fail.
