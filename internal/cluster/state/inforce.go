package state

import "splay/internal/base/site"

// The Book and the Division prove a cap only for the machines as they are recorded. After a restore those records may be
// wrong in any way, so whatever says that a cap is in force, or that a curtailment is met, asks here.

// Unaccounted reports whether a restore holds the power, and some machine may be drawing what no record shows.
// That ends before the confirmation only if a wiring lists the machines, and each has reported.
func (s *State) Unaccounted() bool {
	if !s.head.Book.Held {
		return false
	}
	doubtful := func(node *Node) bool { return node.Unreported || s.RackOf(node.Name).misplaced(&node.NodeSpec) != nil }
	return len(s.wired.racks) == 0 || s.firstNode(doubtful) != nil
}

// CapsInForce returns the lowest cap that the site is known to keep, and the same for each feeder. It is 0 where none is known.
func (s *State) CapsInForce() (whole site.Watts, feeders []site.Watts) {
	book := &s.head.Book
	feeders = make([]site.Watts, len(book.Feeders))
	if s.Unaccounted() {
		return 0, feeders
	}
	for id := range feeders {
		feeders[id] = book.FeederBound(site.FeederID(id)).Kept() % NoCap
	}
	return book.Bound().Kept() % NoCap, feeders
}

// LimitsInForce is the same for each element of the [State.Tree].
func (s *State) LimitsInForce() []site.Watts {
	if s.Unaccounted() {
		return make([]site.Watts, len(s.head.Division.InForce))
	}
	inForce := s.inForceForListed()
	for _, trial := range s.head.Division.Trials {
		if limit, _ := s.wired.Find(trial.Name); inForce[limit] != 0 {
			inForce[limit] = s.Confirmed(limit)
		}
	}
	return inForce
}

// LastCapBindsNone reports whether the latest change of any cap leaves no node with anything to obey. Either there
// is none, or it raised the site's cap to at least what all can draw.
func (s *State) LastCapBindsNone() bool {
	changes := s.CapChanges()
	if len(changes) == 0 {
		return false
	}
	var peaks site.Watts
	for node := range s.Nodes(0) {
		peaks += s.unreportedPeak(node)
	}
	last := &changes[len(changes)-1]
	return s.total.Nodes == 0 || last.Feeder == nil && last.Old != 0 && last.Old < last.New && peaks <= last.New
}
