package state

import (
	"fmt"

	"splay/internal/base/site"
)

// A change can be sent many times, and a copy can arrive long after its caller has moved on. So a change
// first draws a ticket from the log, and all its copies carry that. The state marks each thing that can be
// changed with the ticket of its latest change. A copy with that ticket is a repeat, and one with an
// earlier ticket is refused. A change that begins after another has ended, in whatever way, has the
// later ticket, so it is never undone by that other.

// Ticket is a change's place among all changes. The zero Ticket is none, and passes every check.
type Ticket struct {
	Era    uint64 `cbor:"1,keyasint,omitempty"`
	Number uint64 `cbor:"2,keyasint"`
	// LastJob is the latest job that there was, so that the change can pass over later ones.
	LastJob site.JobID `cbor:"3,keyasint,omitempty"`
}

// mark records the latest change to a subject.
type mark struct {
	Subject string `cbor:"1,keyasint,omitempty" since:"2"`
	Ticket  uint64 `cbor:"2,keyasint,omitempty" since:"2"`
	// Jobs are those that a list of cancellations ended, to answer a repeat with.
	Jobs []site.JobID `cbor:"3,keyasint,omitempty" since:"2"`
}

// The subjects of a node are one of these and its name. They go when the node does,
// and anyRemoval stands in for them.
const (
	joining   = "join "
	enrolling = "enrol "
	draining  = "drain "
	adopting  = "adopt "

	anyRemoval = "removal"
)

// Era names the cluster's founding or its latest restore. A later one has a greater era.
func (s *State) Era() uint64 { return s.head.Era }

// Tickets returns the number of the latest ticket.
func (s *State) Tickets() uint64 { return s.head.Tickets }

func (s *State) drawTicket() Ticket {
	s.head.Tickets++
	return Ticket{Era: s.head.Era, Number: s.head.Tickets, LastJob: s.head.LastJob}
}

// NeedsTicket reports whether a late copy of the command could undo a later change.
func (c *Command) NeedsTicket() bool {
	return c.Submit == nil && c.Cancel == nil && c.Claim == nil && c.RevokeToken == nil
}

// subjects returns what a command changes, and another subject whose later change rules it out. Either may be empty.
func (s *State) subjects(c *Command) (own, other string) {
	switch {
	case c.SetCap != nil && c.SetCap.Feeder != nil:
		return fmt.Sprint("cap ", *c.SetCap.Feeder), ""
	case c.SetCap != nil:
		return "cap", ""
	case c.SetSwing != nil:
		return "swing", ""
	case c.SetQuota != nil:
		return "quota " + c.SetQuota.User, ""
	case c.SetAllocator != nil:
		return fmt.Sprint("allocator ", c.SetAllocator.ID), ""
	case c.Member != 0:
		return fmt.Sprint("controller ", c.Member), ""
	case c.ConfirmCap != nil || c.ReleaseQueue != nil:
		return "holds", ""
	case c.Enrol != nil && s.NodeByName(c.Enrol.Name) == nil:
		return enrolling + c.Enrol.Name, anyRemoval
	case c.Enrol != nil:
		return enrolling + c.Enrol.Name, ""
	case c.Adopt != nil:
		return s.nodeSubject(adopting, c.Adopt.Node), ""
	case c.Drain != nil: // the name that the caller gave may have gone to a new node
		return s.nodeSubject(draining, c.Drain.Node), s.nodeSubject(joining, c.Drain.Node)
	case c.RevokeNode != nil:
		return "", s.nodeSubject(joining, c.RevokeNode.Node)
	case c.RemoveNode != nil: // a node that has enrolled again is no longer off
		return "", s.nodeSubject(enrolling, c.RemoveNode.Node)
	case c.IssueToken != nil: // its id comes from its ticket
		return "", ""
	}
	return "cancel " + c.By, ""
}

func (s *State) nodeSubject(kind string, id site.NodeID) string {
	if node := s.Node(id); node != nil {
		return kind + node.Name
	}
	return ""
}

// Overtaken refuses a command if a change that rules it out has been made with a ticket after this number.
func (s *State) Overtaken(c *Command, number uint64) *Refusal {
	own, other := s.subjects(c)
	if s.markOf(own).Ticket > number || s.markOf(other).Ticket > number {
		return refuse(Overtaken, "a later change overtook this one while it was on its way; check that it is still wanted")
	}
	return nil
}

func (s *State) markOf(subject string) mark {
	found, _ := s.marks.Get(subject)
	return found
}

func (s *State) putMark(m *mark) {
	if m.Subject != "" && m.Ticket > s.markOf(m.Subject).Ticket {
		s.marks.Set(m.Subject, *m)
	}
}

// dispatchInTurn carries out a command unless its ticket shows it to be late or a repeat.
func (s *State) dispatchInTurn(c *Command) Result {
	number := c.Ticket.Number
	if number == 0 {
		return s.dispatch(c)
	}
	if c.Ticket.Era != s.head.Era || number > s.head.Tickets {
		return refused(Overtaken, "the change was begun before the cluster was restored; check that it is still wanted")
	}
	if refusal := s.Overtaken(c, number); refusal != nil {
		return Result{Refusal: refusal}
	}
	own, _ := s.subjects(c)
	if last := s.markOf(own); last.Ticket == number && c.Enrol == nil { // an enrolment answers its own repeat
		return Result{Duplicate: true, made: &last}
	}
	var leaving *Node
	if c.RemoveNode != nil {
		leaving = s.Node(c.RemoveNode.Node)
	}
	result := s.dispatch(c)
	if result.Refusal != nil {
		return result
	}
	made := mark{Subject: own, Ticket: number}
	for _, cancel := range c.Cancels {
		if job := s.Job(cancel.Job); job != nil && job.IsCancelled(cancel.Kill) {
			made.Jobs = append(made.Jobs, job.ID)
		}
		result.made = &made
	}
	s.putMark(&made)
	switch {
	case c.Enrol != nil && !result.Duplicate:
		s.putMark(&mark{Subject: joining + c.Enrol.Name, Ticket: number})
	case leaving != nil:
		s.putMark(&mark{Subject: anyRemoval, Ticket: number})
		for _, kind := range [...]string{joining, enrolling, draining, adopting} {
			s.marks.Delete(kind + leaving.Name)
		}
	}
	return result
}

// Cancelled returns the jobs that a list of cancellations ended, which is known only if it had a ticket.
func (r Result) Cancelled() (jobs []site.JobID, known bool) {
	if r.made == nil {
		return nil, false
	}
	return r.made.Jobs, true
}

// outdateWork is for a task that is about to end. If it was adopted, the lists of work
// that its node has already sent are refused, since they would adopt it again.
func (s *State) outdateWork(end End) {
	node := s.Node(end.Node)
	if s.version >= V2 && node != nil && node.Holds(end.Status.Job, end.Status.Attempt) && s.Job(end.Status.Job).Adopted() {
		s.putMark(&mark{Subject: adopting + node.Name, Ticket: s.drawTicket().Number})
	}
}
