# A job with no accelerators got no opening

An independent tester (a model) had a feeder's cap close an idle node. A job of one processor waited beside it for ever, where one with an accelerator started in seconds.

**Cause.** `squeue` prints `(null)` for no licences. The hold took that for a licence that nobody has, and left the job out of its queue.

**Fix.** It reads that as an empty list. The opening is like any other, with only as many licences free as the opened caps can power.

**Cost.** There are more openings. A job that has accelerators and no licence can now ask for one too.

**Test.** `TestAJobWithNoAcceleratorsIsGivenAnOpening`.
