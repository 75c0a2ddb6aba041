package state

import (
	"slices"

	"splay/internal/power/wiring"
)

// A sealed site's least draws rest on its ceilings and its shares, so only a cut may lower those at once. This file has a new
// wiring and a new floor wait instead, while the leader brings them down in steps: see corridor/clearance.go.

// paces reports whether they do so.
func (s *State) paces() bool { return s.version >= V4 && s.head.Contract.Sealed && !s.head.Book.Held }

// deferFloor lets cuts pass the floor that a machine has just been promised, and may not use yet.
func (s *State) deferFloor(node *Node) {
	if s.paces() {
		s.head.Book.Defer(node.Feeder, node.Reserved())
	}
}

// presentCeilings returns a raise for each node that has power, to the ceiling that it has now. It returns none unless the site paces.
func (s *State) presentCeilings() (raises []Raise) {
	if !s.paces() {
		return nil
	}
	for node := range s.Nodes(0) {
		raise := raiseOf(s.head.Division.Raises, node.ID)
		if node.Weight() > 0 && !node.Stopped && s.Covered(node) {
			raise.Ceiling = min(s.RaisedCeiling(node), node.Hardware.NodePeak())
		}
		raise.Watts = raise.Ceiling
		raises = append(raises, raise)
	}
	return raises
}

// keptCeilings returns the raises by which the nodes keep the ceilings that they had before a new wiring, as far as its limits have room.
func (s *State) keptCeilings(had []Raise) (raises []Raise) {
	held := s.holdings().settled()
	had = s.shrinkRaises(had, held)
	lowered, excess := s.limitOrders()
	even := s.wired.Divide(lowered, excess, held.fixed())
	beside := s.wired.Divide(lowered, excess, held.with(had, Raise.takes))
	falls := func(raise Raise, shares []wiring.Share) bool {
		node := s.Node(raise.Node)
		ceiling, _ := s.wired.Ceiling(s.RackNumber(node), shares)
		return raise.Watts > max(ceiling+1, s.fixedOf(node))
	}
	needed := slices.ContainsFunc(had, func(raise Raise) bool { return falls(raise, even) })
	for _, raise := range had {
		if raise.Highest > 0 || needed && falls(raise, beside) {
			raise.Highest = max(raise.Highest, raise.Ceiling)
			raises = append(raises, raise)
		}
	}
	return raises
}

// newcomersWait reports whether some raises have watts that new nodes' floors need. Those floors are then left out of the division.
func (s *State) newcomersWait(raises []Raise, held holdings) bool {
	if !s.paces() || len(raises) == 0 || !slices.ContainsFunc(held.nodes, heldNode.isNew) {
		return false
	}
	return !slices.Equal(s.shrinkRaises(raises, held), s.shrinkRaises(raises, held.settled()))
}

// endWaitsBesideRaises is [State.endWaits], unless the division leaves floors out. It would then show room that is not there.
func (s *State) endWaitsBesideRaises() {
	raises := s.head.Division.Raises
	if len(raises) == 0 || !s.newcomersWait(raises, s.holdings()) {
		s.endWaits()
	}
}
