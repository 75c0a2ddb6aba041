# A long fault of every epilog failed jobs

**Found by** a developer (a model), as what [an earlier fix](a-passing-fault-of-the-epilog-failed-the-queue.md) left. A job and its epilog both failed on six nodes, as they do when a shared file system is away, and the job failed for good.

**Cause.** Such an attempt counted as a loss like any other, and six nodes that lose a job were taken for proof that it kills them.

**Fix.** These losses are counted apart, and fail no job. From the sixth the job waits a minute, which doubles up to 16. At the 21st it is held, since nothing tells it from a job that does break its nodes. A hold at the sixth would have passed the test, but a fault of minutes would then leave the whole queue to be released.

**Cost.** A job that really breaks the epilog runs 21 times and not six, and is then held and not failed. Format 4 stores two more fields.

**Tests.** `TestNoJobFailsWhileEveryEpilogDoesForAnHour`, and `TestAJobThatAlwaysFailsWithItsEpilogIsHeld`. The second caught a first version that still listed those nodes, so that one plain loss afterwards failed the job.
