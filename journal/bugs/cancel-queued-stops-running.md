# `cancel --state queued` stopped running jobs

An independent tester (a model) cancelled the queued jobs of an array while it was starting. Up to four jobs that had begun to run were stopped.

The controller picked the jobs in a read, and the command named only their ids. A start that was committed between the two did not save its job. Each cancellation now carries the states that were asked for, and the applier passes over a job that has left them. The answer lists only the jobs that were ended. It costs a few bytes of the log for each job, and holds once the cluster's format is 2.

`TestAJobThatStartsMeanwhileIsNotCancelledAsQueued` shows it.
