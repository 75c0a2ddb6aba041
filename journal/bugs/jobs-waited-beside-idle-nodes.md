# Jobs waited, or were refused, beside idle nodes

**How it showed.** An independent tester (a model) found this on real processes. A job with no accelerators waited for a quota, one waited over a minute behind 200,000 that could not start, and `--within` refused one that narrow nodes could hold.

**The cause.** A user over quota had no turn at all. Each plan parked 256 jobs and did nothing else. Only the widest nodes' layout was tried.

**The fix.** Such a user's jobs with no accelerators still compete. After 192 parkings a user yields the rest of the plan, and a job like a parked one is parked at once. Another layout is taken if only it fits the domains.

**The tests.** `TestAJobWithNoAcceleratorPassesOneThatWaitsForTheQuota`, `TestJobsThatCannotStartHoldNobodyBackHoweverManyTheyAre`, `TestAJobThatOnlyNarrowNodesHoldInOneDomainRunsThere`.
