package state

import "splay/internal/base/site"

// Former controllers that come back from images hold just what they would after a long outage, so they cannot tell that
// the cluster has gone on without them. The nodes can: one that has seen a later membership takes no lease from them.
// So a cluster that wakes after a long silence acknowledges no job until most of its nodes have taken one.

// Unwitnessed reports whether the cluster has yet to be heard by most of its nodes since it woke.
func (s *State) Unwitnessed() bool { return s.head.Unwitnessed }

// CanWitness reports whether the node is expected to ask for leases.
func (n *Node) CanWitness() bool { return !n.Off && !n.Revoked && !n.Absent && !n.Forgotten() }

// SleptUntil reports whether the latest change came long before a time.
func (s *State) SleptUntil(at site.Time) bool { return at.Sub(s.head.Recording.Latest) > LongestStep }

// SeemsAsleep reports whether the log has been idle for so long that a short restart might soon pass for a long outage.
func (s *State) SeemsAsleep(now site.Time) bool {
	return s.version >= V4 && now.Sub(s.head.Recording.Latest) > LongestStep/3
}

// noteAwakening is for every command. A restored cluster is a new one, which no node can contradict.
func (s *State) noteAwakening(c *Command) {
	if c.Awakens && s.SleptUntil(c.At) && !s.head.QueueHeld && s.firstNode((*Node).CanWitness) != nil {
		s.head.Unwitnessed = true
	}
	if c.Witnessed {
		s.head.Unwitnessed = false
	}
}

// awaitsWitnesses refuses a caller's submission that may be going to a second cluster. A repeat is answered as before.
func (s *State) awaitsWitnesses(c *Submit) *Refusal {
	if !s.head.Unwitnessed || c.From == 0 || c.Key != "" && s.submittedAs(c.Spec.User, c.Key) != nil {
		return nil
	}
	return refuse(Full, "most nodes have not been heard since the controllers came back, so these may be former ones that were started by mistake; "+
		"wait for the nodes, or have an operator declare those that are off with `splay nodes down`")
}
