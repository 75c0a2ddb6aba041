package state

import (
	"splay/internal/base/site"
	"splay/internal/cluster/events"
)

// OpenSession records that a job's owner is about to run a command in one of its tasks, or to reach a port of it.
type OpenSession struct {
	Job     site.JobID  `cbor:"1,keyasint" since:"5"`
	Attempt uint32      `cbor:"2,keyasint" since:"5"`
	Node    site.NodeID `cbor:"3,keyasint" since:"5"`
	// What says which, in words.
	What string `cbor:"4,keyasint" since:"5"`
}

func (s *State) openSession(command *Command) Result {
	c := command.OpenSession
	if refusal := first(s.refuseOrder(c.Job, c.Attempt), checkText("session", c.What, MaxNameBytes)); refusal != nil {
		return Result{Refusal: refusal}
	}
	job := s.Job(c.Job)
	if s.head.Recording.On {
		s.record(command, events.Event{Kind: events.JobEntered, User: job.User, Job: job.ID, Attempt: c.Attempt, Nodes: []site.NodeID{c.Node}, Reason: c.What})
	}
	return Result{Job: job.ID}
}
