# A gang's bill fell after a change of leader

An independent tester (a model) let one rank of a gang end early, and restarted the controller a minute later. The bill fell from 2.63 to 1.84 MJ.

A new leader bills what the tasks' meters show beyond the job's stored energy. That energy also held the counts of meters that were gone: of ranks that had ended, of earlier attempts, and of agents that had restarted. They cancelled up to a minute of the running tasks' energy.

The job's record now says how much of its energy no running meter shows, and a new leader ignores late readings of ranks that have ended. It costs one stored number for each job, from version 2.

`TestANewLeaderBillsInFullAfterSomeMeterHasStopped` shows it.

## The agent and the leader together

Another tester restarted a job's agent together with the leader. In a repeat on real processes with simulated accelerators, the bill fell from 1.42 MJ to 0.04 MJ. What the leader had not yet stored was only in its memory and in the agent's.

The agent now writes each count that it sends to `meters.json`, off its loop and without a sync, and the next agent goes on from there under the same boot number. So the controllers see one meter, and those of the last release do too. A file is used only by the very next agent, and is deleted if it cannot be written, since an old count would bill nothing until it had caught up. It costs a small write every 3 s for each task. Storing every reading in the log instead would have cost twenty times the entries.

`TestAMeterGoesOnFromTheLastAgentsCount` and `TestMetersPassOnlyToTheVeryNextAgent` show it.

## A count that dips

The tester also saw the site's energy dip after a change of leader. The stored totals did not dip in a repeat. A new leader's scrape could take them from a look that was up to 50 ms older than its lead, and now takes a fresh one.

What does dip is a running job's figure, which adds the leader's unstored count to the stored one. It falls to the stored part until the new leader has heard the meters, which took 4 s. Nothing is lost. [A read now stores the figure that it shows](energy-fell-at-an-election.md).
