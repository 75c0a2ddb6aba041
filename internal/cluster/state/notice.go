package state

import (
	"cmp"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
	"splay/internal/power/wire"
)

// A task's own node gives it notice of a stop, since only the node is sure to be there: see package runner. The state
// holds what the node needs for that, and what users order by hand.

// MaxNotice is the longest [Spec.NoticeSpan], as in Slurm.
const MaxNotice = 65535 * time.Second

// SignalJob sends a signal to each task of a running attempt.
type SignalJob struct {
	Job     site.JobID  `cbor:"1,keyasint,omitempty" since:"5"`
	Attempt uint32      `cbor:"2,keyasint,omitempty" since:"5"`
	Signal  site.Signal `cbor:"3,keyasint,omitempty" since:"5"`
}

// RequeueJob stops a running attempt and queues its job again. That uses none of the job's retries.
type RequeueJob struct {
	Job     site.JobID `cbor:"1,keyasint,omitempty" since:"5"`
	Attempt uint32     `cbor:"2,keyasint,omitempty" since:"5"`
	// Own says that the job itself asks: see [wire.Task.OwnRequeue].
	Own bool `cbor:"3,keyasint,omitempty" since:"6,optional"`
}

// checkNotice checks how a job is warned of its stops, and what it asks for at its time limit and if it hangs.
func (s *Spec) checkNotice() *Refusal {
	switch {
	case s.StallAfter != 0 && s.StallAfter < MinStallAfter:
		return refuse(Invalid, "stall after: %v is under %v", s.StallAfter, MinStallAfter)
	case s.StallAfter != 0 && s.Accelerators == 0:
		return refuse(Invalid, "stall after: a hang shows in the draw of a job's accelerators, and this job has none")
	case s.RequeueAtLimit && s.TimeLimit == 0:
		return refuse(Invalid, "on limit: the job has no time limit")
	case s.Signal == 0 && s.NoticeSpan == 0:
		return nil
	case !s.Signal.Known():
		return refuse(Invalid, "signal: name one that a job can be sent, such as USR1")
	case len(s.Command) == 0:
		return refuse(Invalid, "signal: the job has no command to send it to")
	case s.NoticeSpan <= 0 || s.NoticeSpan > MaxNotice:
		return refuse(Invalid, "signal: a notice of %v is not between 0 and %v", s.NoticeSpan, MaxNotice)
	case s.TimeLimit > 0 && s.NoticeSpan >= s.WarnAfter():
		return refuse(Invalid, "signal: the job is stopped after %v, so a notice of %v would come before it had begun", s.WarnAfter(), s.NoticeSpan)
	}
	return nil
}

// refuseOrder says why an attempt cannot be signalled or requeued, or returns nil.
func (s *State) refuseOrder(id site.JobID, attempt uint32) *Refusal {
	job := s.Job(id)
	switch {
	case job == nil:
		return refuse(NotFound, "there is no job %d", id)
	case job.Adopted():
		return refuse(Conflict, "splay did not start job %d (%s), so ask the scheduler that did", id, job.Name)
	case !job.State.Placed():
		return refuse(Conflict, "job %d is %v, and not running", id, job.State)
	case job.AttemptNumber != attempt:
		return refuse(Conflict, "job %d is in attempt %d, and not %d", id, job.AttemptNumber, attempt)
	}
	return nil
}

func (s *State) signalJob(command *Command) Result {
	c := command.SignalJob
	if refusal := s.refuseOrder(c.Job, c.Attempt); refusal != nil {
		return Result{Refusal: refusal}
	}
	job := s.Job(c.Job)
	switch {
	case !c.Signal.Known():
		return refused(Invalid, "signal: %d is none that a job can be sent", c.Signal)
	case len(job.Command) == 0:
		return refused(Conflict, "job %d has no command to signal", job.ID)
	case !job.Explained:
		return refused(Conflict, "job %d was submitted before the cluster's upgrade ended, so its tasks cannot be signalled", job.ID)
	case job.Phase == Readying, s.inProlog(job):
		return refused(Conflict, "the command of job %d has yet to begin", job.ID)
	}
	s.editTasks(job, func(task *wire.Task) {
		if s.version >= V6 {
			task.OlderSignals = task.OlderSignals.With(task.Signals)
		}
		task.Signals = task.Signals.With(c.Signal)
	})
	if s.head.Recording.On {
		s.record(command, events.Event{Kind: events.JobSignalled, User: job.User, Job: job.ID, Attempt: c.Attempt, Reason: "SIG" + c.Signal.String()})
	}
	return Result{Job: job.ID}
}

// inProlog reports whether a job with no barrier still waits for its node's prolog, which comes after its claim.
func (s *State) inProlog(job *Job) bool {
	node := s.Node(job.Placement[0].Node)
	return job.Prologs && job.Begun < job.Started && node != nil && node.Scripts.Prolog > 0
}

func (s *State) requeueJob(at site.Time, by string, c *RequeueJob) Result {
	if refusal := s.refuseOrder(c.Job, c.Attempt); refusal != nil {
		return Result{Refusal: refusal}
	}
	job := s.Job(c.Job)
	switch {
	case job.Facts.Order == byRequeue && job.Next != Cancelled:
		return Result{Job: job.ID, Duplicate: true}
	case job.State == Stopping:
		return refused(Conflict, "job %d is already stopping: %s", job.ID, job.Reason)
	}
	if c.Own {
		s.editTasks(job, func(task *wire.Task) { task.OwnRequeue = true })
	}
	next := *job
	s.orderExplained(at, &next, byRequeue, "requeued by "+cmp.Or(by, "request"))
	s.settle(at, job, &next)
	return Result{Job: job.ID}
}

// orderExplained stops the unstored copy of a running job for a cause that format 5 has brought.
// The older rules know no such cause, so the facts decide the outcome however long ago the job was placed.
func (s *State) orderExplained(at site.Time, job *Job, cause Cause, reason string) {
	job.Explained = true
	job.Facts.Told = at
	job.Facts.Order = cause
	s.stop(at, job, job.fate(cause), reason)
}

// askToStop has one of a stopping job's tasks end, and tells it why.
func (j *Job) askToStop(task *wire.Task) {
	task.Stop = true
	if j.Explained {
		task.Cause = j.stopCause()
	}
}

func (j *Job) stopCause() wire.StopCause {
	if j.Next == Cancelled {
		return wire.ForCancel
	}
	switch j.decide().cause {
	case byFailure, byLoss, byUnfitNode:
		return wire.ForPeer
	case byLimit:
		return wire.ForTimeLimit
	default:
	}
	switch order := j.firstOrder(); {
	case order.cause == byPreemption && order.reason == j.Shedding.reason():
		return wire.ForCurtailment
	case order.cause == byPreemption:
		return wire.ForPreemption
	case order.cause == byLimit:
		return wire.ForTimeLimit
	case order.cause == byHang:
		return wire.ForHang
	case order.cause == byRequeue:
		return wire.ForRequeue
	}
	return wire.ForPeer
}
