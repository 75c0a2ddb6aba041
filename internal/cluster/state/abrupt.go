package state

import "slices"

// This file refuses the changes that a sealed site cannot make in steps, and that could therefore pass a grid's limit.
// To accept one and pace it would leave a machine that may already be switched on outside the caps meanwhile.

func (s *State) keepsGridLimits() bool {
	return s.version >= V4 && s.head.Contract.Sealed && len(s.head.Contract.Limits) > 0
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
