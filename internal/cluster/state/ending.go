package state

import (
	"fmt"
	"time"

	"splay/internal/base/site"
)

// startPatience is how long a sound node may take to act on a new task.
const startPatience = 3 * time.Second

// Cause is why an attempt ends before all of its tasks are done.
type Cause uint8

// The first four are orders, and the rest are what a task reports.
const (
	byCancel Cause = iota + 1
	byPreemption
	bySilence
	byLimit // which a task may report too
	byFailure
	byUnfitNode
	byLoss
	// byNodeStop is a node that ended the task on purpose with no order, as those of `splay up` do when it stops.
	byNodeStop
	// These two are orders as well.
	byHang
	byRequeue
)

// order stops a job's unstored copy, which is to meet fate unless its tasks report otherwise.
func (s *State) order(at site.Time, job *Job, cause Cause, fate JobState, reason string) {
	switch {
	case job.State != Running:
	case s.factsDecide(job):
		job.Facts.Told = at
		job.Facts.Order = cause
	case s.reportsDecide(job):
		job.Ending.Ordered = cause
	}
	s.stop(at, job, fate, reason)
}

// withinLimit reports whether a site time is before any rank can have been stopped for the time limit.
func (j *Job) withinLimit(at site.Time) bool {
	from := min(j.CountedFrom(), max(j.RunningFrom(), j.Onset.Earliest)) // supervisors count the time that the controllers have skipped
	return j.TimeLimit == 0 || at.Sub(from) < j.WarnAfter()
}

// fate returns the state that a job takes if its attempt ends by a cause.
func (j *Job) fate(cause Cause) JobState {
	switch cause {
	case byCancel:
		return Cancelled
	case byLimit:
		if j.RequeueAtLimit {
			return Queued
		}
		return Failed
	case byFailure, byHang:
		return retry(j.Failures+1, j.Retries)
	case bySilence, byLoss:
		return j.fateAfterLoss()
	case byPreemption, byUnfitNode, byNodeStop, byRequeue:
		return Queued
	}
	return Done
}

// overdue is the reason of an attempt that is stopped for its time limit.
func (s *Spec) overdue() string {
	if s.Grace > 0 {
		return fmt.Sprintf("came within %v of its time limit of %v", s.Grace, s.TimeLimit)
	}
	return fmt.Sprintf("passed its time limit of %v", s.TimeLimit)
}
