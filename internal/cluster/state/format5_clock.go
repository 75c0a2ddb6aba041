package state

import (
	"slices"
	"time"

	"splay/internal/base/site"
)

// stepJobsFormat5 is what a [ClockStep] does to the jobs until format 6. It moves only some of their dates.
func (s *State) stepJobsFormat5(r *ClockStep) {
	for _, job := range slices.Collect(s.Jobs(Queued, Running, Stopping)) {
		part := r.since(job.Submitted)
		if part == nil || r.GivenBy != 0 && job.AttemptNumber > 0 {
			continue
		}
		next := *job
		noted := next.moveNotes(part.Most)
		switch {
		case job.State.Placed() && r.Least == r.Most:
			next.moveAttempt(r.Most)
		case job.AttemptNumber == 0 && job.EarliestStart() != 0:
			_, late := part.moves(job.Begin != 0 && job.ClockMoved.Abs() <= MostDoubt)
			next.ClockMoved += late
		case !noted:
			continue
		}
		s.putJob(job, &next)
	}
}

// moveNotes moves the times since which a job's unstored copy has been unable to start, and reports whether it has any.
// A step of some days would otherwise use up its grace, and fail it at once.
func (j *Job) moveNotes(by time.Duration) (noted bool) {
	for _, since := range []*site.Time{&j.Misfit, &j.Unstartable} {
		if *since != 0 {
			*since = max(since.Add(by), 1)
			noted = true
		}
	}
	return noted
}

// moveAttempt keeps a step out of a placed job's running time, and so out of its bill.
func (j *Job) moveAttempt(step time.Duration) {
	for _, date := range []*site.Time{&j.Started, &j.Begun, &j.FirstBegan, &j.TasksEnded, &j.Billing.Until} {
		if *date != 0 {
			*date = date.Add(step)
		}
	}
	if j.TimeLimit > 0 { // The leader's [Command.Skip] follows, and must not count the step a second time.
		j.Skipped -= step
	}
}
