package state

import (
	"fmt"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func (s *State) enrol(at site.Time, spec *NodeSpec) Result {
	if refusal := s.unwired(spec); refusal != nil {
		return Result{Refusal: refusal}
	}
	if known := s.NodeByName(spec.Name); known != nil && !known.Absent {
		return s.enrolAgain(known, spec)
	}
	return s.enrolNew(at, spec, 0)
}

// enrolNew lists a node whose name no machine has, and reserves its floor and a margin above that.
func (s *State) enrolNew(at site.Time, spec *NodeSpec, margin site.Watts) Result {
	if absent := s.NodeByName(spec.Name); absent != nil {
		return s.replaceAbsent(at, absent, spec, margin)
	}
	if s.total.Nodes >= s.changes.extent.nodes {
		return refused(Full, "the site already has %d nodes", s.changes.extent.nodes)
	}
	node := &Node{NodeSpec: *spec, Enrolled: at, Era: s.head.Era, Margin: margin}
	node.Unsettled = s.head.QueueHeld && s.version >= V2 // it may be a forgotten node, with its tasks still ending
	if err := s.reserve(node); err != nil {
		return refused(NeverFits, "node %q cannot be enrolled: %v", spec.Name, err)
	}
	if margin == 0 && !node.Unsettled {
		s.deferFloor(node)
	}
	s.add(node)
	return Result{Node: node.ID, Era: node.Era}
}

// add numbers and stores a new node whose floor is reserved.
func (s *State) add(node *Node) {
	s.head.LastNode++
	s.head.Revision++
	node.ID, node.Assignment.Version = s.head.LastNode, s.head.Revision
	s.reweigh(nil, node)
	s.putNode(nil, node)
}

// reserve enters the floor of a node that is not yet stored beneath every cap, and gives the node its ticket. After an error nothing has changed.
func (s *State) reserve(node *Node) (err error) {
	node.Ticket, err = s.head.Book.Enrol(node.Feeder, node.Reserved())
	return err
}

// reserveAnew replaces what is reserved for a node by what its unstored copy needs. After an error nothing has changed.
func (s *State) reserveAnew(old, node *Node) error {
	switch freed := old.Reserved() - node.Reserved(); {
	case freed == 0:
		return nil
	case freed > 0 && s.version >= V2: // what is reserved already covers it
		s.head.Book.Release(old.Feeder, freed, old.Ticket)
		return nil
	}
	before := s.head.Book.Clone()
	s.head.Book.Release(old.Feeder, old.Reserved(), old.Ticket)
	err := s.reserve(node)
	if err != nil {
		s.head.Book = *before
	}
	return err
}

func (s *State) enrolAgain(known *Node, spec *NodeSpec) Result {
	switch {
	case known.Proof != spec.Proof && !known.Forgotten():
		return refused(Conflict, "another machine is enrolled as %q; if that one is powered off for good, remove it first", spec.Name)
	case known.Revoked:
		return refused(Conflict, "node %q is revoked; power it off and remove it before enrolling it again", spec.Name)
	case known.Feeder != spec.Feeder || !site.SameNode(known.Mode, known.Hardware, spec.Mode, spec.Hardware) ||
		s.version < V2 && known.Hardware.Peak != spec.Hardware.Peak:
		return refused(Conflict, "node %q is enrolled with another feeder or other hardware; power it off and remove it first", spec.Name)
	}
	if known.NodeSpec != *spec || known.OldAgent || known.Off || known.Forgotten() || known.Unreported || known.Unlimited > 0 { // an agent enrols again as it starts
		next := *known
		next.NodeSpec, next.OldAgent, next.Off, next.Former = *spec, false, false, Former{}
		next.Unreported, next.Margin, next.Unlimited = false, 0, 0
		next.Distrusted = 0
		if spec.Unjudged {
			next.Distrusted = known.judged().suspects()
		}
		if known.Forgotten() && !known.Drained {
			next.Reason = ""
		}
		if spec.Mode != known.Mode || spec.Hardware.Peak != known.Hardware.Peak {
			if refusal := s.changeMode(known, &next); refusal != nil {
				return Result{Refusal: refusal}
			}
		} else if known.Margin > 0 {
			s.head.Book.Release(known.Feeder, known.Reserved()-next.Reserved(), known.Ticket)
		}
		s.putNode(known, &next)
	}
	return Result{Node: known.ID, Era: known.Era, Duplicate: true}
}

func (s *State) drain(c *Drain) Result {
	node := s.Node(c.Node)
	if node == nil {
		return noNode(c.Node)
	}
	next := *node
	next.Drained, next.Reason, next.Aside = true, c.Reason, Aside{}
	if c.Undo {
		next.Drained, next.Reason = false, ""
	}
	s.putNode(node, &next)
	return Result{Node: node.ID, Duplicate: node.Drained == next.Drained}
}

// revokeNode also stops the node's gangs, which would crawl at its floor. They
// run again once it is removed: until then nobody can say that its tasks ended.
func (s *State) revokeNode(at site.Time, id site.NodeID) Result {
	node := s.Node(id)
	if node == nil {
		return noNode(id)
	}
	next := *node
	next.Revoked, next.Work = true, nil
	s.putNode(node, &next)
	for _, task := range node.Assignment.Tasks {
		if job := s.Job(task.Job); job.State == Running && !job.Adopted() {
			stopped := *job
			s.lose(at, &stopped, fmt.Sprintf("node %s was revoked", node.Name))
			s.settle(at, job, &stopped)
		}
	}
	return Result{Node: id, Duplicate: node.Revoked}
}

func (s *State) removeNode(at site.Time, id site.NodeID) Result {
	node := s.Node(id)
	switch {
	case node == nil && id >= 1 && id <= s.head.LastNode:
		return Result{Node: id, Duplicate: true}
	case node == nil:
		return noNode(id)
	}
	for _, task := range node.Assignment.Tasks {
		s.end(at, End{Node: id, Status: wire.TaskStatus{Job: task.Job, Attempt: task.Attempt, State: wire.TaskLost}})
	}
	node = s.Node(id)
	s.head.Book.Release(node.Feeder, node.Reserved(), node.Ticket)
	next := *node
	next.Removed = true
	s.putNode(node, &next)
	return Result{Node: id}
}

func noNode(id site.NodeID) Result { return refused(NotFound, "there is no node %d", id) }

// assign gives a node new tasks, under a new version.
func (s *State) assign(node *Node, tasks []wire.Task) {
	s.head.Revision++
	next := *node
	next.Assignment = wire.Assignment{Version: s.head.Revision, Tasks: tasks, Vacated: s.vacated(node, tasks)}
	next.Claims = next.heldClaims()
	next.Draws = next.heldDraws()
	s.putNode(node, &next)
}

// release takes a task off its node.
func (s *State) release(node *Node, task int) {
	s.assign(node, slices.Delete(slices.Clone(node.Assignment.Tasks), task, task+1))
}

// find returns the index of a task, or -1.
func (n *Node) find(job site.JobID, attempt uint32) int {
	return slices.IndexFunc(n.Assignment.Tasks, func(t wire.Task) bool { return t.Job == job && t.Attempt == attempt })
}

// Holds reports whether the node is still assigned this attempt at a job.
func (n *Node) Holds(job site.JobID, attempt uint32) bool { return n.find(job, attempt) >= 0 }
