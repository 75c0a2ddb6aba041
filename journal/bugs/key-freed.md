# One user could free another's idempotency key

An independent tester (a model) had one user submit and cancel 255,000 jobs, which took ten seconds. Another user's retry with her key then made a second job.

A key lived only as long as its job's record, and the finished jobs of all users share one bounded list.

A forgotten job now leaves its key behind, with the job's id and a digest of its request. The state keeps 250,000 of these, and makes room by dropping the oldest of the user who has most. So a user's keys are safe while any other user holds more, and a repeat gets the first job's id even when that job can no longer be described. A fixed number for each user was not built: with 100,000 users it is either too small for one of them or too large for all.

A full table takes about 9 MB of a snapshot. It fills only once the cluster's format is 2.

`TestAnothersJobsDoNotFreeAUsersKey` shows it.
