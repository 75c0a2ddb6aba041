package state

import "splay/internal/base/site"

// An agent that stops with its node at the floor leaves no allocation behind, and says so as its last word.
// allocator/stopped.go says what that is for, and why it is safe.

// Stop is that word, from the agent with this boot number.
type Stop struct {
	Node site.NodeID `cbor:"1,keyasint" since:"3"`
	Boot uint64      `cbor:"2,keyasint" since:"3"`
}

// stopAgent takes an agent's last word, unless a later agent has taken that back already.
func (s *State) stopAgent(c *Stop) Result {
	node := s.Node(c.Node)
	if node == nil {
		return noNode(c.Node)
	}
	if c.Boot <= node.LastStop {
		return Result{Node: c.Node, Duplicate: true}
	}
	next := *node
	next.Stopped, next.LastStop = true, c.Boot
	s.putNode(node, &next)
	return Result{Node: c.Node}
}

// resume records that a node may take an allocation again, and that no Stop up to some boot is to count.
func (s *State) resume(node *Node, boot uint64) {
	if !node.Stopped && boot <= node.LastStop {
		return
	}
	next := *node
	next.Stopped, next.LastStop = false, max(node.LastStop, boot)
	s.putNode(node, &next)
}

// enrolAndResume is an enrolment by a running agent.
func (s *State) enrolAndResume(c *Command) Result {
	result := s.enrolWithRoom(c)
	if node := s.Node(result.Node); node != nil && result.Refusal == nil {
		s.resume(node, c.Resumes)
	}
	return result
}
