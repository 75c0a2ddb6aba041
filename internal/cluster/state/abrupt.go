package state

import (
	"slices"

	"splay/internal/base/site"
)

// This file refuses the changes that a sealed site cannot make in steps, and that could therefore pass a grid's limit.
// To accept one and pace it would leave a machine that may already be switched on outside the caps meanwhile.

func (s *State) keepsGridLimits() bool {
	return s.version >= V4 && s.head.Contract.Sealed && len(s.head.Contract.Limits) > 0
}

// hastensRamp refuses a floor that must come from the allocations while a ramp falls. The ramp's next step would take all of it.
func (s *State) hastensRamp(at site.Time, known *Node, spec *NodeSpec) *Refusal {
	if known != nil || !s.keepsGridLimits() {
		return nil
	}
	book, floor := &s.head.Book, spec.Hardware.NodeFloor()
	fits := book.OutageDraw()+floor <= book.Cap
	if int(spec.Feeder) < len(book.Feeders) {
		page := &book.Feeders[spec.Feeder]
		fits = fits && (page.Cap == 0 || page.Floors+page.Allocated()+floor <= page.Cap)
	}
	for _, c := range s.Curtailments() {
		if !fits && c.Course.Begins() <= at && at < min(c.Course.By, c.Course.Until) {
			return refuse(Conflict, "node %q cannot be enrolled during the ramp of curtailment %d, since its floor would move the draw by more than the grid's limits allow; "+
				"start its agent again once the ramp is over", spec.Name, c.ID)
		}
	}
	return nil
}

// dropsCeilings refuses a wiring that lists new nodes, and takes the watts for them from running jobs.
func (s *State) dropsCeilings(next *wired) *Refusal {
	isNew := func(name string) bool { return s.RackOf(name) == nil }
	listsMore := func(rack Rack) bool { return slices.ContainsFunc(rack.Listed(), isNew) }
	if !s.keepsGridLimits() || !s.wired.limited || !next.limited || !slices.ContainsFunc(next.racks, listsMore) {
		return nil
	}
	// Both sides leave out orders and raises, so that only the wirings differ.
	before := s.wired.Divide(nil, nil, s.fixedAt(s.wired, (*Node).Reserved))
	after := next.Divide(nil, nil, s.fixedAt(next, (*Node).Reserved))
	for node := range s.Nodes(0) {
		rack, listed := next.element(node.Name)
		if !listed || len(node.Assignment.Tasks) == 0 {
			continue
		}
		has, _ := s.wired.Ceiling(s.RackNumber(node), before)
		left, _ := next.Ceiling(rack, after)
		if left+1 < min(has, node.Hardware.NodePeak()) {
			return refuse(Conflict, "this wiring lists new nodes, and would lower the ceiling of busy node %q from %v to %v at once, which could pass the grid's limits; "+
				"first drain the nodes that share a limit with the new ones, or run `splay swing seal off`", node.Name, has, left)
		}
	}
	return nil
}
