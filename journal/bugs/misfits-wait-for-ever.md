# A job that no longer fitted could wait for ever

A model that read the source found two jobs that would neither run nor fail, and a test reproduced both. The 24 hours of a job that the site had shrunk under began again with each leader, which kept them in memory. And a job that was larger than its user's lowered quota was never failed at all.

The job's record now holds the time since which it has not fitted, the applier fails it a day later, and a quota counts as the caps do. Both wait for version 2. It costs one write for each queued job that ceases to fit or fits again, and a pass over the queue each minute while there is any.

`TestAJobThatNoLongerFitsFailsAfterADayWhoeverLeads` shows it.
