package state

import (
	"cmp"
	"fmt"
	"slices"

	"splay/internal/base/site"
)

// The state stores no hold on a failed job's room. The admitter works that out from the job's record, which has the
// last placement and the dates, so a new leader keeps the same room and nothing can be left held: see admit/restart.go.

// Restarting reports whether a fault has ended the job's attempt, or is ending it, and another attempt may follow.
func (j *Job) Restarting() bool {
	cause := cmp.Or(j.EndedBy, j.Facts.Order)
	onPurpose := j.Preempted || j.Yielded != 0 || j.Facts.end(endYielded) != nil || cause == byLimit || cause == byRequeue
	if j.AttemptNumber == 0 || onPurpose || j.Adopted() {
		return false
	}
	// When a node dies, its peers often fail before it is missed. Those failures use no retry once the loss is known.
	mayProveLost := j.Next == Failed && j.SilenceSpan() > 0
	return j.State == Queued || j.State == Stopping && (j.Next == Queued || mayProveLost)
}

// Stumbles returns when the job's latest attempt stopped running, and how many attempts in a row, up to that one,
// lasted less than [QuickFailure]. The job must not be running. Attempts that are too old for its events and its Past count as short.
func (j *Job) Stumbles() (stopped site.Time, count int) {
	stopped = j.Since()
	seen := 0
	for i := len(j.Events) - 2; i >= 0; i-- {
		if j.Events[i].State != Running {
			continue
		}
		began, ended := j.Events[i].At, j.Events[i+1].At
		if seen == 0 {
			began, stopped = max(began, j.RunningFrom()), ended
		}
		if ended.Sub(began) >= QuickFailure {
			return stopped, seen
		}
		seen++
	}
	listed := len(j.Past.Attempts)
	if j.State.Placed() { // its latest attempt has yet to be listed
		listed++
	}
	for i := min(listed-seen, len(j.Past.Attempts)) - 1; i >= 0; i-- {
		if attempt := &j.Past.Attempts[i]; attempt.Ended.Sub(attempt.Began) >= QuickFailure {
			return stopped, seen
		}
		seen++
	}
	return stopped, max(seen, j.Failures+j.Losses)
}

// Suits reports whether pieces on known nodes have the shape, the nodes and the domains that a job has asked for.
func (s *State) Suits(pieces []Piece, d Demand) bool {
	return s.shaped(pieces, d) && s.asListed(pieces, d) && s.inSegments(pieces, d)
}

// Recovery is what the leader does so that jobs restart quickly. It follows the starts of its command.
type Recovery struct {
	// Evictions make room for a job that is [Job.Restarting].
	Evictions []Preemption `cbor:"1,keyasint,omitempty"`
	Spares    []SetSpares  `cbor:"2,keyasint,omitempty"`
}

// SetSpares replaces the [Attempt.SpareNodes] of a running attempt.
type SetSpares struct {
	Job     site.JobID    `cbor:"1,keyasint"`
	Attempt uint32        `cbor:"2,keyasint"`
	Nodes   []site.NodeID `cbor:"3,keyasint,omitempty"`
}

func (s *State) applyRecovery(at site.Time, c *Recovery) {
	for _, eviction := range c.Evictions {
		victim, restarting := s.Job(eviction.Job), s.Job(eviction.For)
		if victim == nil || restarting == nil || victim.AttemptNumber != eviction.Attempt || s.head.QueueHeld {
			continue
		}
		if s.mayEvict(restarting, victim) {
			s.requeue(at, victim, fmt.Sprintf("preempted for the restart of job %d", restarting.ID))
		}
	}
	for _, spares := range c.Spares {
		job := s.Job(spares.Job)
		if job == nil || job.State != Running || job.AttemptNumber != spares.Attempt || len(spares.Nodes) > job.Spares {
			continue
		}
		next := *job
		next.SpareNodes = spares.Nodes
		s.putJob(job, &next)
	}
}

// mayEvict reports whether a job may be stopped so that another can restart. It must be preemptible.
func (s *State) mayEvict(restarting, victim *Job) bool {
	if !restarting.Restarting() || victim.State != Running || !victim.Preemptible {
		return false
	}
	return restarting.Recalls(victim) || s.mayDisplace(restarting, victim)
}

// Recalls reports whether a preemptible job gives way to this one's restart whatever their priorities and
// projects. It does if it runs on one of this job's spares, or on watts that measured jobs had left.
func (j *Job) Recalls(victim *Job) bool {
	onSpare := func(piece Piece) bool { return slices.Contains(j.SpareNodes, piece.Node) }
	return victim.Borrows && !j.Borrows || slices.ContainsFunc(victim.Placement, onSpare)
}
