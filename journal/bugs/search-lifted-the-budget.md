# The fault search lifted a tight swing budget so that its jobs would finish

A model that read the journal saw that rated seeds lift their budget 20 s after healing, because one job would otherwise start a minute. So nothing checked that jobs start at all under a tight budget.

With the budget left in place, 3 seeds of 400 missed the deadline of five minutes. So did 5 of 3,261 with it lifted, now that a start is no longer allowed the budget of jobs that swing from floor to peak. In each seed that was traced, a job did start every minute. These sites have 12 to 24 accelerators, and one job's rise from idle is about the whole of a minute's budget, so a much faster ramp would break the promise on the swing. The deadline was wrong for a queue of more than five jobs.

The search now leaves the budget alone. It fails if the ramp holds the next start for over 63 s, or if the jobs take over three minutes apart from such waits. The pace itself stands: where a budget is about as small as one job, one job starts a minute.

That was right only under a budget that an operator has set. Under the default budget the slow starts were [a bug](cap-hid-the-swings.md), which the longer deadline hid, so those seeds have their five minutes again.

`TestRatedSearch` checks it.
