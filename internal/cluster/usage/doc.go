// Package usage is the table of what has been used, which has a row for each month, user and project. It is part of the
// replicated state, and knows a job only by a [Job].
//
// Whatever a command adds to a job is added to the rows in the
// same step, so they do not depend on the jobs' records. For each user, after every command:
//
//	the rows' joules           = User.Joules, less what was used before the rows began
//	the rows' unmeasured time  = User.UnmeasuredMS
//	the rows' held time        = the time for which the user's ended tasks held accelerators
//
// A task's time is entered once, when it gives up its accelerators, and a report adds that of the tasks which
// still run. Take a task of 8 accelerators from 23:00 on 31 January to 02:00. A report at 01:00 shows 8 hours in each
// month, none of them stored. At 02:00 January's row gains 8 hours and February's 16, and the report adds nothing.
//
// Energy and slowdown come with a bill each minute, and are spread evenly over the time since the job's last one.
// See journal/usage.md.
package usage
