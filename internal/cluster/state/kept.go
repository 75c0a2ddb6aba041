package state

import (
	"maps"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/wiring"
)

// A sealed node's least draws rest on its ceiling. So a new wiring lowers that at once only as far as a limit has no room for
// the enrolled nodes, which is a cut. Each keeps the rest as a raise, and the leader ends those in its usual steps:
//
//	0 s     a fifth node is listed in a rack of 50 kW; the four keep 12.5 kW each, and the wiring is not in force
//	20 s    the fifth is switched on too early and enrols; the four give up its idle draw at once, and it waits
//	150 s   the four have come down to 10 kW; the wiring is in force, and the fifth has its floor

// presentCeilings returns a raise for each node, to as much of its ceiling as least draws can rest on. It returns none unless the site paces.
func (s *State) presentCeilings() (raises []Raise) {
	if !s.paces() {
		return nil
	}
	for node := range s.Nodes(0) {
		raise := raiseOf(s.head.Division.Raises, node.ID)
		if node.Weight() > 0 && !node.Stopped && s.Covered(node) {
			rests := node.Hardware.NodePeak()
			if s.head.Book.OutageCap == 0 {
				rests = s.Unleased(node)
			}
			raise.Ceiling = max(raise.Ceiling, min(s.RaisedCeiling(node), rests))
		}
		raise.Watts = raise.Ceiling
		raises = append(raises, raise)
	}
	return raises
}

// keepCeilings returns the raises by which the nodes keep what they had before a new wiring, as far as its limits have room.
func (s *State) keepCeilings(had []Raise) (raises []Raise) {
	lowered, excess := s.limitOrders()
	fixed := s.Fixed()
	withRaises := func() wiring.Fixed {
		return s.fixedAt(s.wired, func(node *Node) site.Watts { return max(s.held(node), raiseOf(had, node.ID).Watts) })
	}
	had = s.shrinkRaises(had, maps.Collect(slices.All(s.wired.Afford(lowered, excess, fixed, withRaises()))))
	even, beside := s.rackCeilings(fixed), s.rackCeilings(withRaises())
	falls := func(raise Raise, ceilings []site.Watts) bool {
		node := s.Node(raise.Node)
		return raise.Watts > max(ceilings[s.RackNumber(node)]+1, s.fixedOf(node))
	}
	d := &s.head.Division
	d.Kept = slices.ContainsFunc(had, func(raise Raise) bool { return falls(raise, even) })
	for _, raise := range had {
		if raise.Highest > 0 || d.Kept && falls(raise, beside) {
			raise.Highest = max(raise.Highest, raise.Ceiling)
			raises = append(raises, raise)
		}
	}
	return raises
}

// MakesRoom reports whether kept ceilings may still have the watts of a machine that the wiring lists, and that has not enrolled.
func (s *State) MakesRoom() bool { return s.head.Division.Kept && len(s.wired.listed) > s.total.Nodes }

// CrowdsListed returns a node whose raise or missed ceiling leaves a listed machine, which has yet to get its floor, less than a floor like the node's own.
// It looks beneath the limit that has some name, or with "" beneath all.
func (s *State) CrowdsListed(name string) *Node {
	for node, limit := range s.crowdings {
		if name == "" || s.wired.Elements[limit].Name == name {
			return node
		}
	}
	return nil
}

func (s *State) crowdsListed(counts func(*Node) bool) *Node {
	for node := range s.crowdings {
		if counts(node) {
			return node
		}
	}
	return nil
}

// crowdings yields each such node with each limit beneath which it does so.
func (s *State) crowdings(yield func(*Node, int) bool) {
	d, vacant := &s.head.Division, map[int]bool{}
	if len(d.Holdouts)+len(d.Raises) == 0 || len(s.wired.listed) <= s.total.Nodes-s.total.awaiting && !s.head.Book.Held {
		return
	}
	for name := range s.wired.listed {
		if node := s.NodeByName(name); node == nil || node.Awaits == awaitsKeptCeilings {
			rack, _ := s.wired.element(name)
			for _, limit := range s.wired.Above(rack) {
				vacant[limit] = s.wired.Elements[limit].Hard > 0
			}
		}
	}
	for node := range s.Nodes(0) {
		floor := node.Hardware.NodeFloor()
		if max(heldBy(d.Holdouts, node.ID), raiseOf(d.Raises, node.ID).takes()) <= floor {
			continue
		}
		rack := s.RackNumber(node)
		for _, limit := range s.wired.Above(rack) {
			if vacant[limit] && d.Shares[limit].Firm.Of(s.wired.Elements[rack].NodePeak) < floor && !yield(node, limit) {
				return
			}
		}
	}
}

// inForceForListed returns a copy of the Division's InForce without the limits that may have no room for such a machine.
func (s *State) inForceForListed() []site.Watts {
	d := &s.head.Division
	inForce := slices.Clone(d.InForce)
	for i := 0; s.MakesRoom() && i < len(inForce); i++ {
		if d.Shares[i].Aside > 0 {
			inForce[i] = 0
		}
	}
	for _, limit := range s.crowdings {
		inForce[limit] = 0
	}
	return inForce
}

// endKeeping counts the floors of the nodes that enrolled meanwhile.
func (s *State) endKeeping() {
	s.head.Division.Kept = false
	if s.total.awaiting == 0 {
		return
	}
	for _, node := range s.nodes.Values() {
		if node.Awaits == awaitsKeptCeilings {
			next := *node
			next.Awaits = awaitsFirstFloor
			s.putNode(node, &next)
			s.divider.outdate(s.RackNumber(node))
			s.redivide = s.wired.limited
		}
	}
}
