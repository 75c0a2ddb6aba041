# The oldest job passed higher priorities too soon

**Found by** an independent tester (a model). After eight preemptible jobs had run, a job of priority 0 went ahead of jobs of priority 10 when only one had started ahead of it. The manual asks for eight times its size.

**Cause.** One counter held the accelerators started since an oldest job last started. It grew while there was no oldest job, which a preemptible job never is, and it outlasted an oldest job that was cancelled.

**Fix.** Each queued job notes the total of starts at its arrival. The count runs from then, or from the last start of an oldest job if that is later.

**Rejected.** Resetting the counter whenever the oldest job changes would starve a job whose user keeps reaching the quota, since that job stops being the oldest each time.

**Cost.** One map entry for each queued job.

**Test.** `TestOnlyStartsSinceAJobWasQueuedCountTowardItsTurn` in `admit`.
