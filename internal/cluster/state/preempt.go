package state

import (
	"fmt"

	"splay/internal/base/site"
)

// Preemption stops an attempt to make room for a job of a higher priority.
type Preemption struct {
	_       struct{} `cbor:",toarray"`
	Job     site.JobID
	Attempt uint32
	For     site.JobID
}

const preemptedFor = "preempted for job %d"

// PreemptedFor returns the job that this one is stopping to make room for, or 0.
func (j *Job) PreemptedFor() (urgent site.JobID) {
	if j.State == Stopping && j.Preempted && len(j.Events) > 0 {
		_, _ = fmt.Sscanf(j.Events[len(j.Events)-1].Text, preemptedFor, &urgent) // it stays 0 for any other reason
	}
	return urgent
}

func (s *State) preempt(at site.Time, c Preemption) {
	job, urgent := s.Job(c.Job), s.Job(c.For)
	if job == nil || job.State != Running || job.AttemptNumber != c.Attempt || !job.Preemptible ||
		urgent == nil || urgent.State != Queued || urgent.Priority <= job.Priority || s.head.QueueHeld {
		return
	}
	next := *job
	next.Preempted = true
	next.Preemptions++
	s.order(at, &next, byPreemption, Queued, fmt.Sprintf(preemptedFor, urgent.ID))
	s.settle(at, job, &next)
}

// Abandon gives up on an attempt because one of its nodes has been silent too long. The attempt is
// only stopped. Its task there counts as running until the node is fenced or the task has timed itself out.
type Abandon struct {
	_       struct{} `cbor:",toarray"`
	Job     site.JobID
	Attempt uint32
	Node    site.NodeID
}

func (s *State) abandon(at site.Time, c Abandon) {
	node := s.Node(c.Node)
	if node == nil || !node.Holds(c.Job, c.Attempt) || s.Job(c.Job).Adopted() {
		return
	}
	s.dismiss(c.Job)
	job := s.Job(c.Job)
	next := *job
	next.Abandoned = true
	if job.State == Running {
		s.changes.Losses = append(s.changes.Losses, Loss{job, node.ID, at})
		s.lose(at, &next, fmt.Sprintf("node %s fell silent", node.Name))
	} else if !job.Preempted && !job.Abandoned {
		next.Interrupted = true // it was stopping for a cause that stands
	}
	s.settle(at, job, &next)
}
