# A preemption's room went to a later job

`TestTheQueueSettles` found this on 5 seeds of 12,000, once the loops had been mended. A job stopped others and never started, and jobs of a lower priority took the room.

**Cause.** There were two. The oldest job, stalled at the front, gave way only to the fairest job, and the preemptor was further back. And a preemptible gang evicted a job for its restart, and then gave its room up because a waiting job outranked it.

**Fix.** The oldest job gives way to any job that outranks it and waits for its victims. An outranked gang keeps its room until the jobs that it evicted have gone, unless the waiting job needs that room.

**Cost.** Either may hold another job up for one grace period. A new leader does not know of the gang's evictions.

**Test.** Seeds 3609, 4276 and 4674 of `TestTheQueueSettlesWhereItOnceLooped`.
