package state

import (
	"fmt"
	"slices"
	"strings"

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
	// Covered is how many jobs a [Hold] covered, for the same purpose.
	Covered site.JobID `cbor:"4,keyasint,omitempty" since:"4"`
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

// confirmation is the subject of the end of a restore's hold on the power.
const confirmation = "holds"

// No list of cancellations undoes another, so each is a subject of its own. A user's latest
// are remembered, up to keepCancelled jobs, with each list counting as listWeight more.
const (
	cancelling    = "cancel "
	keepCancelled = 32768
	listWeight    = 32
)

// Era names the cluster's founding or its latest restore. A later one has a greater era.
func (s *State) Era() uint64 { return s.head.Era }

// Tickets returns the number of the latest ticket.
func (s *State) Tickets() uint64 { return s.head.Tickets }

func (s *State) drawTicket() Ticket {
	s.head.Tickets++
	return Ticket{Era: s.head.Era, Number: s.head.Tickets, LastJob: s.head.LastJob}
}

// subjects returns what a command changes, and another subject whose later change rules it out. Either may be empty.
// These are the rules of format 3: see [State.reachOf].
func (s *State) subjects(c *Command) (own []string, other string) {
	one := func(parts ...any) []string { return []string{fmt.Sprint(parts...)} }
	switch {
	case c.SetCap != nil && c.SetCap.Feeder != nil:
		return one("cap ", *c.SetCap.Feeder), ""
	case c.SetCap != nil:
		return one("cap"), ""
	case c.SetLeast != nil:
		return one("least level"), ""
	case c.SetOutageCap != nil:
		return one("outage cap"), ""
	case c.Unlock != nil:
		return partsOf(fmt.Sprint("lockout ", c.Unlock.Node), true), ""
	case c.Down != nil: // a node that has enrolled again is no longer off
		return partsOf(fmt.Sprint("lockout ", c.Down.Node), c.Down.LockedOut), s.nodeSubject(enrolling, c.Down.Node)
	case c.SetSwing != nil:
		w := c.SetSwing
		return append(partsOf("swing", w.Budget != nil, w.Ballast != nil, w.Second != nil, w.Band != nil, w.Ready != nil, w.Sealing != nil), w.limitSubjects()...), ""
	case c.SetQuota != nil:
		q, all := c.SetQuota.Quota, c.SetQuota.Reset
		return partsOf("quota "+c.SetQuota.User, all || q.Accelerators != nil, all || q.Priority != nil, all || q.PowerPriority != nil, q.Protected != nil), ""
	case c.projectSubject() != "":
		return one(c.projectSubject()), ""
	case c.Hold != nil:
		return one(s.holdSubject(c)), ""
	case c.SetWiring != nil:
		return one("wiring"), ""
	case len(c.LowerLimits) > 0:
		return one("limit ", c.LowerLimits[0].Name), ""
	case c.SetAllocator != nil:
		return one("allocator ", c.SetAllocator.ID), ""
	case c.Member != 0:
		return one("controller ", c.Member), ""
	case c.ConfirmCap != nil && s.head.Book.Held:
		return one(confirmation), ""
	case c.ReleaseQueue != nil: // it was to be refused if it began before the cap was confirmed
		return nil, confirmation
	case c.Enrol != nil && s.NodeByName(c.Enrol.Name) == nil:
		return one(enrolling, c.Enrol.Name), anyRemoval
	case c.Enrol != nil:
		return one(enrolling, c.Enrol.Name), ""
	case c.Adopt != nil:
		return one(s.nodeSubject(adopting, c.Adopt.Node)), ""
	case c.Drain != nil: // the name that the caller gave may have gone to a new node
		return one(s.nodeSubject(draining, c.Drain.Node)), s.nodeSubject(joining, c.Drain.Node)
	case c.RevokeNode != nil:
		return nil, s.nodeSubject(joining, c.RevokeNode.Node)
	case c.RemoveNode != nil: // a node that has enrolled again is no longer off
		return nil, s.nodeSubject(enrolling, c.RemoveNode.Node)
	case c.IssueToken != nil, c.ConfirmCap != nil: // a token's id comes from its ticket, and a hold ends only once
		return nil, ""
	}
	return one(listsOf(c.By), fmt.Sprintf("%016x", c.Ticket.Number)), cancelling + c.By
}

// partsOf returns a subject for each part of a whole that is set. The parts' order is stored.
func partsOf(whole string, set ...bool) (subjects []string) {
	for part, is := range set {
		if is {
			subjects = append(subjects, fmt.Sprint(whole, "/", part))
		}
	}
	return subjects
}

// listsOf begins the subject of each of a user's lists of cancellations. They sort by their tickets.
func listsOf(user string) string { return cancelling + user + "\x00" }

// forgetLists drops the marks of a user's oldest lists of cancellations, and rules out their tickets and all before.
func (s *State) forgetLists(user string) {
	var old []mark
	prefix, weight := listsOf(user), 0
	s.marks.Descend(prefix+"~", func(subject string, m mark) bool {
		if !strings.HasPrefix(subject, prefix) {
			return false
		}
		if weight += listWeight + len(m.Jobs); weight > keepCancelled {
			old = append(old, m)
		}
		return true
	})
	for _, m := range old {
		s.marks.Delete(m.Subject)
		s.putMark(&mark{Subject: cancelling + user, Ticket: m.Ticket + 1})
	}
}

func (s *State) nodeSubject(kind string, id site.NodeID) string {
	if node := s.Node(id); node != nil {
		return kind + node.Name
	}
	return ""
}

// Overtaken refuses a command if a change that rules it out has been made with a ticket after this number.
func (s *State) Overtaken(c *Command, number uint64) *Refusal {
	r := s.reachOf(c)
	if slices.ContainsFunc(slices.Concat(r.own, r.heeded), func(subject string) bool { return s.markOf(subject).Ticket > number }) {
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
	if c.SentAfter != nil && s.MayUndo(c, *c.SentAfter) {
		return refused(Overtaken, "the call has no ticket, and could undo a later change")
	}
	if s.version >= V4 {
		narrowed, refusal := c.sparingLaterJobs()
		if refusal != nil {
			return Result{Refusal: refusal}
		}
		c = narrowed
	}
	if refusal := s.Overtaken(c, number); refusal != nil {
		return Result{Refusal: refusal}
	}
	r := s.reachOf(c)
	for _, subject := range r.own {
		if last := s.markOf(subject); last.Ticket == number && c.Enrol == nil { // an enrolment answers its own repeat
			return Result{Duplicate: true, Job: last.Covered, made: &last}
		}
	}
	return s.dispatchAndMark(c, r)
}

// dispatchAndMark carries out a command whose turn it is, and leaves its marks.
func (s *State) dispatchAndMark(c *Command, r reach) Result {
	number := c.Ticket.Number
	var leaving *Node
	if c.RemoveNode != nil {
		leaving = s.Node(c.RemoveNode.Node)
	}
	result := s.dispatch(c)
	if result.Refusal != nil {
		return result
	}
	made := mark{Ticket: number}
	for _, cancel := range c.Cancels {
		if job := s.Job(cancel.Job); job != nil && job.IsCancelled(cancel.Kill) {
			made.Jobs = append(made.Jobs, job.ID)
		}
		result.made = &made
	}
	if c.Hold != nil && s.version >= V4 {
		made.Covered = result.Job
	}
	for _, made.Subject = range slices.Concat(r.own, r.marked) {
		s.putMark(&made)
	}
	switch {
	case slices.Contains(r.heeded, cancelling+c.By):
		s.forgetLists(c.By)
	case c.Curtail != nil:
		s.forgetEnds()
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
