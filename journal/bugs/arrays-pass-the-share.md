# Arrays passed a user's share of the queue

An independent tester (a model) submitted forty arrays side by side. The user passed his share by 20,000 jobs and filled the queue, so that an operator's job was refused.

The share was checked only before the log, against the jobs already applied. What is under way is bounded in calls and bytes, and one call can be 5,000 jobs. The applier now checks the share again, once the cluster's format is 2. It costs two bytes in each submission.

`TestAChangeIsJudgedByTheQuotasAndTokensThatStandWhenItIsApplied` shows it.
