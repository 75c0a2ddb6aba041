package state

import (
	"splay/internal/base/site"
	"splay/internal/power/bounds"
)

// This file says what a node may draw, in whatever state it is. Every sum beneath a cap, a named limit, a curtailment
// or the outage cap is one of Exposures, so a new state of a node is allowed for here and nowhere else.

// Exposure is what a node may draw, or the sum of that over some nodes.
type Exposure = bounds.Exposure

// Exposure returns the node's.
func (n *Node) Exposure() Exposure {
	if n.LockedOut && n.Off {
		return Exposure{}
	}
	e := Exposure{Floors: n.Reserved(), Undrawn: n.Raises(n.Free()), Suspect: n.toPeaks(n.suspects()), Shielded: n.ProtectedWatts()}
	e.Most = max(n.Hardware.NodePeak(), e.Floors, n.Unlimited)
	if !n.Off {
		e.Lifted = max(n.Unlimited-e.Floors, 0)
	}
	if n.Stopped || n.Doubtful != 0 {
		back := *n
		back.Stopped, back.Doubtful = false, 0
		e.Regained = back.undrawnIfEmpty() - n.undrawnIfEmpty()
	}
	if len(n.Assignment.Tasks) == 0 {
		e.Asleep = n.Wakes()
		e.Undrawn += e.Asleep
	}
	if n.Margin == 0 && !n.Off { // a margin covers the whole node at its peak
		e.Failed = n.toPeaks(n.OutOfService &^ n.Floored)
	}
	return e
}

// fixedOf returns what the named limits keep for a node whatever its slices are. Before format 4 that was only its floor.
// A node makes up for its bad accelerators with its others, so it draws no more than the higher of this and its ceiling.
func (s *State) fixedOf(node *Node) site.Watts { return s.possiblyFixed(node.judged()) }

// judged returns the node without the doubt that every agent starts in. That holds starts, but it is no sign of a fault, and so moves no slice.
func (n *Node) judged() *Node {
	if !n.Unjudged {
		return n
	}
	judged := *n
	judged.Doubtful &= n.Distrusted
	return &judged
}

// possiblyFixed is [State.fixedOf] with every doubt.
func (s *State) possiblyFixed(node *Node) site.Watts {
	if s.version < V4 || node.Unsound() == 0 && node.Unlimited == 0 {
		return node.Reserved()
	}
	e := node.Exposure()
	return min(e.Floors+e.Suspect+e.Lifted, e.Most)
}

// surelyFixed is [State.fixedOf] without the accelerators that are only doubtful.
func (s *State) surelyFixed(node *Node) site.Watts {
	if node.Doubtful == 0 {
		return s.fixedOf(node)
	}
	sure := *node
	sure.Doubtful = 0
	return s.fixedOf(&sure)
}

// Unleased returns the most that a node may draw while it is not heard, if the accelerators that were sound still obey.
// One that waits for its floor has been granted nothing, unless it may draw that unasked.
func (s *State) Unleased(node *Node) site.Watts {
	if !s.Covered(node) && node.Awaits != awaitsRoom && !node.Unreported && !node.Forgotten() && node.Mode != site.Shadow {
		return 0
	}
	least := max(node.Exposure().Always(), s.possiblyFixed(node))
	if node.Stopped {
		return least
	}
	allotted := node.Reserved() + s.head.Book.Feeders[node.Feeder].MostOf(node.Weight(), node.boostedWatts())
	return max(least, min(allotted, s.highestCeiling(node)))
}

// Unsound returns the accelerators that are out of service or doubtful.
func (n *Node) Unsound() site.Slots { return n.OutOfService | n.Doubtful }

// suspects returns the accelerators that [Exposure.Suspect] counts at their peaks.
func (n *Node) suspects() site.Slots {
	switch {
	case n.Off || n.Unsound() == 0:
		return 0
	case n.Margin > 0: // the whole node is reserved at its peak
		return n.Unsound() &^ n.Free()
	}
	return n.Unsound() &^ (n.Floored & n.Free())
}

// toPeaks returns what some of the node's accelerators need above their floors to be at their peaks.
func (n *Node) toPeaks(slots site.Slots) site.Watts {
	return site.Watts(slots.Count()) * n.Hardware.Cost(n.Hardware.Peak-n.Hardware.Floor)
}

// unaccounted reports whether anything may be running on the node, whatever its tasks are.
// Another scheduler goes on starting work on a node whose agent has stopped.
func (n *Node) unaccounted() bool {
	unwatched := n.Mode != site.Schedule && n.Stopped && !n.Off
	return unwatched || n.Mode == site.Shadow || n.Margin > 0 || n.Unlimited > 0 || n.Foreign > 0 || n.Absent || n.Revoked || n.LockedOut
}

// Raises returns by how much a job on some of the node's accelerators raises their lowest draw.
func (n *Node) Raises(slots site.Slots) site.Watts {
	if n.unaccounted() {
		return 0
	}
	return site.Watts((slots &^ n.Unsound()).Count()) * n.idleToFloor()
}

// undrawnIfEmpty returns what [Exposure.Undrawn] would be with no task.
func (n *Node) undrawnIfEmpty() site.Watts {
	return n.Raises(^site.Slots(0)>>(site.MaxAccelerators-n.Hardware.Accelerators)) + n.Wakes()
}

func (n *Node) idleToFloor() site.Watts {
	h := &n.Hardware
	return max(h.Cost(h.Floor)-h.Cost(h.Idle), 0)
}

// Wakes returns by how much more the node's first task raises its lowest draw, even one with no accelerator.
func (n *Node) Wakes() site.Watts {
	if n.unaccounted() || n.Mode != site.Schedule || n.Unsound() != 0 {
		return 0
	}
	return max(n.Hardware.Gap()-site.Watts(n.Hardware.Accelerators)*n.idleToFloor(), 0)
}
