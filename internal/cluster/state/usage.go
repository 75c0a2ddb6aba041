package state

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/usage"
)

// This file tells package usage what each command has added to its jobs.

// Billing is what a job's next entries in the rows depend on.
type Billing = usage.Billing

// tenure is a time for which a job held some accelerators, and no longer does.
type tenure struct {
	job          site.JobID
	accelerators int
	Period
}

// noteTenure takes note that a job has held some accelerators for a time that is over.
func (s *State) noteTenure(job site.JobID, slots site.Slots, end site.Time, length time.Duration) {
	s.changes.tenures = append(s.changes.tenures, tenure{job, slots.Count(), Period{From: end.Add(-length), To: end}})
}

// keepUsage enters all that a command has added to its jobs.
func (s *State) keepUsage(c *Command) {
	r := &s.head.Recording
	entries := s.usage.Enter(c.At, func(id site.JobID) *usage.Job { return s.forUsage(s.Job(id), c.At) })
	for _, t := range s.changes.tenures {
		entries.Hold(t.job, t.accelerators, t.Period)
	}
	for _, energy := range c.Energy {
		entries.Bill(energy.Job, energy.Joules)
	}
	for _, energy := range c.Estimated {
		entries.Estimate(energy.Job, energy.Joules)
	}
	for _, measured := range c.Measured {
		entries.Measure(measured.Job, measured.MS)
	}
	for _, slowdown := range c.Slowdowns {
		entries.Slow(slowdown.Job, slowdown.By.Total(), slowdown.By.Caps)
	}
	entries.Close(func(id site.JobID, billing Billing) {
		next := *s.Job(id)
		next.Billing = billing
		s.jobs.Set(id, &next)
	})
	r.Folded = max(r.Folded, entries.Folded)
}

// Usage returns the rows that a query picks, in order. It walks every running job, so call it on a clone.
func (s *State) Usage(q usage.Query) []usage.Row {
	report := s.usage.Report(q)
	if q.First == usage.Undated {
		for user := range s.Users("") {
			report.AddEarlier(user.Name, user.Joules, user.UnmeasuredMS)
		}
	}
	if s.head.Recording.On {
		for job := range s.Jobs(Running, Stopping) {
			report.AddRunning(s.forUsage(job, q.Now), job.UnmeasuredMS(q.Now))
		}
	}
	return report.Rows()
}

// forUsage returns what a job's entries at some time depend on, or nil for no job.
func (s *State) forUsage(job *Job, now site.Time) *usage.Job {
	if job == nil {
		return nil
	}
	billable := &usage.Job{
		User: job.User, Project: job.Project, Accelerators: job.Accelerators, Billing: job.Billing,
		Held: Period{From: job.RunningFrom(), To: job.HeldUntil(now)}, GapMS: job.Metering.GapMS(), MeterSlack: meterSlack,
	}
	if job.ID <= s.head.Recording.LastJob { // no later job is cut short, whatever the clock does
		billable.RecordedFrom = &s.head.Recording.Began
	}
	if job.State.Placed() {
		billable.StillHeld = func() int { return s.stillHeld(job) }
	}
	return billable
}

// stillHeld counts the accelerators of a placed job's tasks that have been let begin, and have not ended.
func (s *State) stillHeld(job *Job) (accelerators int) {
	switch {
	case job.awaitsRelease():
		return 0
	case job.Tasks == len(job.Placement):
		return job.Accelerators
	}
	for _, piece := range job.Placement {
		if node := s.Node(piece.Node); node != nil && node.Holds(job.ID, job.AttemptNumber) {
			accelerators += piece.Slots.Count()
		}
	}
	return accelerators
}
