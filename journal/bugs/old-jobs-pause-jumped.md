# The pause before a restart jumped to five minutes once a job had a past

**Found by** an independent tester (a model), on real processes of 0.6.0. A gang had failed five times long ago, and then failed quickly five times in a row. Its pauses were 1, 2, 4, 8 and 300 s.

**Cause.** The quick attempts were counted in the job's 16 events, which hold five. If no long attempt was among those, every failure of the job's life counted.

**Fix.** The count goes on through the job's list of 32 attempts.

**Cost.** None.

**Tests.** `TestOnlyTheQuickAttemptsSinceTheLastLongOneAreStumbles`.
