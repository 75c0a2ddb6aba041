package state

import (
	"splay/internal/base/site"
	"splay/internal/cluster/events"
)

// nodeEdit is a change of a node that may be worth an event. old is nil for a new node.
type nodeEdit struct{ old, node *Node }

// noteNode keeps a change of a node for recordNode, unless it is only of its tasks, as nearly all are.
func (s *State) noteNode(old, node *Node) {
	if old != nil && old.standing() == node.standing() && old.NodeSpec == node.NodeSpec {
		return
	}
	s.changes.nodeEdits = append(s.changes.nodeEdits, nodeEdit{old, node})
}

// nodeStanding is what has been decided about a node.
type nodeStanding struct {
	drained, aside, revoked, off, lockedOut, stopped, removed bool
	reason                                                    string
	bar                                                       string // why it is set aside for some users, if it is
}

func (n *Node) standing() nodeStanding {
	return nodeStanding{n.Drained, n.Aside.Until != 0, n.Revoked, n.Off, n.LockedOut, n.Stopped, n.Removed, n.Reason, n.Aside.Bar.Why()}
}

// withBar counts a node that is set aside for one user as set aside.
func (n nodeStanding) withBar() nodeStanding {
	if !n.drained && n.bar != "" {
		n.drained, n.aside, n.reason = true, true, n.bar
	}
	return n
}

// recordNode adds the events that a change of a node's record shows, whichever command has made it.
func (s *State) recordNode(c *Command, old, node *Node) {
	add := func(happened bool, e events.Event) {
		if happened {
			e.Nodes, e.Subject = []site.NodeID{node.ID}, node.Name
			s.record(c, e)
		}
	}
	if node.Removed {
		add(true, events.Event{Kind: events.NodeRemoved})
		s.head.Recording.ForgetSilent(node.ID)
		return
	}
	if old == nil {
		add(!node.Absent, events.Event{Kind: events.NodeEnrolled})
		add(node.OutOfService != 0, events.Event{Kind: events.CardFailed, Cards: node.OutOfService})
		return
	}
	changed := events.Event{Kind: events.NodeChanged}
	differs := changed.Compare(old.settings(), node.settings())
	add(differs, changed)
	failed, recovered := node.OutOfService&^old.OutOfService, old.OutOfService&^node.OutOfService
	add(failed != 0, events.Event{Kind: events.CardFailed, Cards: failed})
	add(recovered != 0, events.Event{Kind: events.CardRecovered, Cards: recovered})

	was, is := old.standing(), node.standing()
	drain := drainEvent(was.withBar(), is.withBar(), c.Drain != nil)
	add(drain.Kind != 0, drain)
	add(is.revoked && !was.revoked, events.Event{Kind: events.NodeRevoked})
	add(is.off && !was.off && c.Down != nil, events.Event{Kind: events.NodeDeclaredOff})
	add(is.off && !was.off && c.Down == nil, events.Event{Kind: events.NodeFenced})
	add(is.lockedOut && !was.lockedOut, events.Event{Kind: events.NodeLockedOut})
	add(was.lockedOut && !is.lockedOut, events.Event{Kind: events.NodeUnlocked})
	add(is.stopped && !was.stopped, events.Event{Kind: events.AgentStopped})
	add(was.stopped && !is.stopped, events.Event{Kind: events.AgentResumed})
}

// drainEvent returns the event of a change in whether or why a node is drained. It has no kind if there is none.
func drainEvent(was, is nodeStanding, ordered bool) events.Event {
	switch {
	case was.drained == is.drained && (!is.drained || was.reason == is.reason && was.aside == is.aside):
		return events.Event{}
	case is.drained && ordered:
		return events.Event{Kind: events.NodeDrained, Reason: is.reason}
	case is.drained:
		return events.Event{Kind: events.NodeSetAside, Reason: is.reason}
	case ordered:
		return events.Event{Kind: events.NodeResumed}
	}
	return events.Event{Kind: events.NodeReturned}
}

// settings are those that a node may change when it enrols again.
func (n *Node) settings() (all events.Settings) {
	all.Add("", "mode", &n.Mode)
	all.Add("", "model", n.Model)
	all.Add("", "base_w", n.Hardware.Base)
	all.Add("", "floor_w", n.Hardware.Floor)
	all.Add("", "peak_w", n.Hardware.Peak)
	all.Add("", "imposed_limit_w", n.Imposed)
	return all
}
