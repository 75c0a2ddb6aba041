package state

import (
	"splay/internal/base/site"
	"splay/internal/cluster/events"
	"splay/internal/power/wire"
)

// recordJobs adds the milestones that a command has brought its jobs to. No event holds a job's
// command, environment or labels, which are private and may hold secrets.
func (s *State) recordJobs(c *Command) {
	// An array's jobs are submitted, held and cancelled together, and share one event as long as their ids follow one another.
	// From format 6 on they must also be of one project, so that a reader who sees only that project gets the event whole.
	var run events.Event
	var project string
	flush := func() {
		if run.Kind != 0 {
			s.events.Add(new(run))
		}
	}
	add := func(job *Job, e events.Event) {
		e.At, e.User, e.Job = c.At, job.User, job.ID
		if e.Kind == events.JobDone || e.Kind == events.JobFailed || e.Kind == events.JobEnded {
			e.At = job.Ended // which may be long before the cluster heard of it
		}
		alike := e.Kind == run.Kind && e.User == run.User && e.Cause == run.Cause && e.Attempt == 0 && run.Attempt == 0
		alike = alike && (job.Project == project || s.version < V6)
		if alike && e.Job == max(run.Job, run.LastJob)+1 {
			run.LastJob = e.Job
			return
		}
		flush()
		run = e
		project = job.Project
	}
	for _, change := range s.changes.Jobs {
		if e := orderOnJob(c, change.Old, change.New); e.Kind != 0 {
			add(change.New, e)
		}
		if e := milestone(change.Old, change.New); e.Kind != 0 {
			add(change.New, e)
		}
	}
	flush()
}

// orderOnJob returns the event of what somebody has asked for a job. It has no kind if the change shows no such thing.
func orderOnJob(c *Command, old, job *Job) events.Event {
	e := events.Event{By: c.By}
	if c.By != job.User {
		e.Token = c.Bearer
	}
	switch {
	case job.Adopted():
	case old == nil:
		e.Kind, e.Subject, e.Count = events.JobSubmitted, job.Name, uint64(job.Accelerators)
	case job.IsCancelled(false) && !old.IsCancelled(false) && !c.cancels(old):
		return events.Event{Kind: events.JobCancelled, Cause: events.Dependency}
	case job.IsCancelled(false) && !old.IsCancelled(false), job.Killed && !old.Killed && c.By != "":
		e.Kind = events.JobCancelled
		if old.State.Placed() {
			e.Attempt = job.AttemptNumber
			e.Compare(nil, setting("kill", job.Killed))
		}
	case c.RequeueJob != nil && c.RequeueJob.Job == job.ID && old.State == Running:
		e.Kind = events.JobRequeueAsked
		e.Attempt = job.AttemptNumber
	case c.UpdateJob != nil && !old.SameTerms(&job.Spec):
		e.Kind = events.JobUpdated
		e.Compare(old.updatableSettings(), job.updatableSettings())
	case c.Hold != nil && job.Held != old.Held && job.State == Queued:
		e.Kind = events.JobHeld
		if job.Held == NotHeld {
			e.Kind = events.JobReleased
		}
	}
	return e
}

// cancels reports whether a job that has just been cancelled was so by this command's order. Otherwise a dependency was not met.
func (c *Command) cancels(job *Job) bool {
	if len(job.Awaits) == 0 || c.Cancel != nil && c.Cancel.Job == job.ID {
		return true
	}
	for i := range c.Cancels {
		if c.Cancels[i].Job == job.ID {
			return true
		}
	}
	return false
}

// milestone returns the event of the start or end of an attempt, or of a job that fails in the queue. It has no kind for any other change.
func milestone(old, job *Job) events.Event {
	switch {
	case old == nil && job.NeverAdopted:
		return events.Event{Kind: events.JobEnded, Attempt: job.AttemptNumber}
	case old == nil || old.State == job.State || old.State.Placed() && job.State.Placed():
		return events.Event{}
	case job.State.Placed():
		e := events.Event{Kind: events.JobStarted, Attempt: job.AttemptNumber, Count: uint64(job.Accelerators), Nodes: make([]site.NodeID, len(job.Placement))}
		for rank, piece := range job.Placement {
			e.Nodes[rank] = piece.Node
		}
		if job.Adopted() {
			e.Kind, e.Subject = events.JobAdopted, job.Name
		}
		return e
	case old.State.Placed():
		return attemptEnd(old, job)
	case job.State == Failed:
		return events.Event{Kind: events.JobFailed, Cause: events.Misfit}
	}
	return events.Event{}
}

func attemptEnd(old, job *Job) events.Event {
	e := events.Event{Kind: events.JobRequeued, Attempt: job.AttemptNumber}
	switch {
	case job.Adopted() && job.State == Queued: // its members change, and it is placed again at once
		return events.Event{}
	case job.Adopted(), job.State == Cancelled:
		e.Kind = events.JobEnded
		return e
	case job.State == Done:
		e.Kind = events.JobDone
		return e
	case job.State == Failed:
		e.Kind = events.JobFailed
	}
	switch {
	case job.EndedBy == byHang:
		e.Cause = events.Hung
	case job.EndedBy == byRequeue:
		e.Cause = events.Requeued
	case job.Failures > old.Failures:
		e.Cause, e.ExitCode = events.Exited, job.ExitCode
		if job.Phase != NoPhase { // before that, the rank was not stored
			e.Nodes = []site.NodeID{job.Placement[job.FailedRank].Node}
		}
	case job.Losses > old.Losses:
		e.Cause = events.NodeLost
		if job.LostBy != 0 {
			e.Nodes = []site.NodeID{job.LostBy}
		}
	case job.State == Failed, job.EndedBy == byLimit:
		e.Cause = events.TimeLimit
	case job.Shedding != Shedding{}, job.Yielded == wire.ForCurtailment:
		e.Cause = events.Shed
	case job.Preempted:
		e.Cause = events.Preempted
	default:
		e.Cause = events.NodeGaveUp
	}
	return e
}
