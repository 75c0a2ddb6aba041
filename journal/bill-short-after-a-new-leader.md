# A gang's bill fell after a change of leader

An independent tester (a model) let one rank of a gang end early, and restarted the controller a minute later. The bill fell from 2.63 to 1.84 MJ.

A new leader bills what the tasks' meters show beyond the job's stored energy. That energy also held the counts of meters that were gone: of ranks that had ended, of earlier attempts, and of agents that had restarted. They cancelled up to a minute of the running tasks' energy.

The job's record now says how much of its energy no running meter shows, and a new leader ignores late readings of ranks that have ended. It costs one stored number for each job, from version 2. If an agent restarts in the same minute as the leader changes, up to that minute can still go unbilled.

`TestANewLeaderBillsInFullAfterSomeMeterHasStopped` shows it.
