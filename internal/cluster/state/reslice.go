package state

import (
	"slices"
	"sort"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
	"splay/internal/power/wiring"
)

// This file works out the raises that the leader proposes. It changes nothing, and an applier calls only [State.Pins].

// resliceSteps is how finely a step toward the wanted raises is measured.
const resliceSteps = 1 << 14

// Needs has what each node's jobs were admitted on beneath the named limits, floor included. It lists only nodes that have jobs.
type Needs map[site.NodeID]site.Watts

// Needs returns the present ones, or nil if none that counts is pinned or over its node's even slice.
func (s *State) Needs(counts func(*Node) bool) Needs {
	if !s.wired.limited || !s.needsAreUneven(counts) {
		return nil
	}
	needs := Needs{}
	for node, need := range s.eachNeed {
		needs[node.ID] = need
	}
	return needs
}

func (s *State) needsAreUneven(counts func(*Node) bool) bool {
	for node, need := range s.eachNeed {
		even := s.wired.EvenCeiling(s.RackNumber(node), s.head.Division.Shares)
		uneven := s.pinned(node) > 0 || need > even+1 && need > s.fixedOf(node)
		if uneven && counts(node) {
			return true
		}
	}
	return false
}

// eachNeed yields the entries of [Needs].
func (s *State) eachNeed(yield func(*Node, site.Watts) bool) {
	for node := range s.Nodes(0) {
		rack, listed := s.RackIndex(node)
		if !listed || len(node.Assignment.Tasks) == 0 || len(s.outlets[rack].Slices) == 0 && s.pinned(node) == 0 {
			continue
		}
		least := max(s.fixedOf(node)-s.suspectNeed(node), node.Reserved())
		need := min(least+s.NodeNeed(node)+s.Saved(node, ^site.Slots(0)), node.Hardware.NodePeak())
		if !yield(node, need) {
			return
		}
	}
}

// pinned returns the raise that a node keeps for its protected jobs while a limit above it has a curtailment, or 0.
func (s *State) pinned(node *Node) site.Watts {
	if !s.curtailsALimit() || node.ProtectedWatts() == 0 {
		return 0
	}
	rack, listed := s.RackIndex(node)
	for _, cut := range s.head.Book.Cuts {
		limit, known := s.wired.Find(cut.Scope.Limit)
		if listed && known && slices.Contains(s.wired.Above(rack), limit) {
			return min(node.Reserved()+node.ProtectedWatts(), node.Hardware.NodePeak())
		}
	}
	return 0
}

func (s *State) curtailsALimit() bool {
	return s.wired.limited && slices.ContainsFunc(s.head.Book.Cuts, func(cut curtail.Cut) bool { return cut.Scope.Limit != "" })
}

// Pins returns the raises by which the protected jobs of the nodes that count keep what they have, or nil if those are set.
//
// A curtailment's ramp changes the slices faster than nodes can confirm them, so no ceiling can rise until it is over.
// A raise to no more than the present ceiling needs no Fit and no clearance, and the ramp then falls on the other nodes first.
func (s *State) Pins(counts func(*Node) bool) *SetRaises {
	if !s.curtailsALimit() {
		return nil
	}
	pins, due := &SetRaises{Changed: s.head.Book.Wiring.Changed}, false
	for node := range s.Nodes(0) {
		watts := raiseOf(s.head.Division.Raises, node.ID).Watts
		if pinned := s.pinned(node); pinned > watts && counts(node) && s.RaisedCeiling(node) > max(watts, node.Reserved()) {
			watts, due = min(pinned, s.RaisedCeiling(node)), true
		}
		if watts > 0 {
			pins.Raises = append(pins.Raises, Raise{Node: node.ID, Watts: watts})
		}
	}
	if !due {
		return nil
	}
	return pins
}

// Reslicing is the way from the present raises to those that meet some needs.
type Reslicing struct {
	state *State
	nodes []resliced
	// crowded says that silent nodes have kept the watts which a listed machine needs.
	crowded bool
}

// resliced is one node's part of a Reslicing. All its watts include the floor.
type resliced struct {
	Raise
	rack int
	// It has has at present, and may draw fixed whatever it is told. It is to have at least goal.
	peak, has, fixed, goal site.Watts
	// wanted is the raise that it is to come to, or 0.
	wanted site.Watts
	silent bool
}

// Reslice returns the way to some needs, or nil if the raises are as they should be. A limit that has no room for all of them
// serves the protected jobs first. A silent node could confirm nothing, so it keeps what it has.
func (s *State) Reslice(needs Needs, silent func(site.NodeID) bool) *Reslicing {
	d := &s.head.Division
	if len(needs)+len(d.Raises) == 0 && !d.Kept {
		return nil
	}
	r := &Reslicing{state: s, nodes: make([]resliced, 0, s.total.Nodes)}
	unheard := func(node *Node) bool { return silent(node.ID) && node.Weight() > 0 && !node.Stopped }
	r.crowded = d.Kept && s.crowdsListed(unheard) != nil
	for node := range s.Nodes(0) {
		rack, listed := s.RackIndex(node)
		if !listed {
			continue
		}
		n := resliced{Raise: raiseOf(d.Raises, node.ID), rack: rack, peak: node.Hardware.NodePeak()}
		n.has, n.fixed = min(max(s.RaisedCeiling(node), s.fixedOf(node)), n.peak), s.held(node)
		n.silent = unheard(node)
		if n.silent {
			n.fixed = max(n.fixed, n.has)
		}
		n.goal = n.fixed
		r.nodes = append(r.nodes, n)
	}
	r.aim(func(node *Node) site.Watts { return min(node.Reserved()+node.ProtectedWatts(), needs[node.ID]) })
	r.aim(func(node *Node) site.Watts { return needs[node.ID] })

	ceilings := r.ceilings(func(n *resliced) site.Watts { return n.goal })
	for i := range r.nodes {
		if n := &r.nodes[i]; n.silent {
			n.wanted = n.Ceiling
		} else if need := min(needs[n.Node], n.goal); need > max(ceilings[n.rack], s.fixedOf(s.Node(n.Node))) {
			n.wanted = need
		} else {
			n.wanted = min(s.pinned(s.Node(n.Node)), need)
		}
	}
	if !d.Kept && !slices.ContainsFunc(r.nodes, func(n resliced) bool { return n.wanted != n.Watts }) {
		return nil
	}
	return r
}

func (r *Reslicing) fixed(watts func(*resliced) site.Watts) wiring.Fixed {
	fixed := make(wiring.Fixed, len(r.state.wired.Elements))
	for i := range r.nodes {
		n := &r.nodes[i]
		fixed.Add(n.rack, max(n.fixed, watts(n)))
	}
	return fixed
}

// ceilings returns each rack's, if each node has at least some watts.
func (r *Reslicing) ceilings(watts func(*resliced) site.Watts) []site.Watts {
	return r.state.rackCeilings(r.fixed(watts))
}

func (s *State) rackCeilings(fixed wiring.Fixed) []site.Watts {
	lowered, excess := s.limitOrders()
	shares := s.wired.Divide(lowered, excess, fixed)
	ceilings := make([]site.Watts, len(shares))
	for i := range ceilings {
		ceilings[i], _ = s.wired.Ceiling(i, shares)
	}
	return ceilings
}

// afford returns how far each node can come from some watts toward higher ones.
func (r *Reslicing) afford(from, toward func(*resliced) site.Watts) func(*resliced) site.Watts {
	to := func(n *resliced) site.Watts { return max(from(n), toward(n)) }
	lowered, excess := r.state.limitOrders()
	parts := r.state.wired.Afford(lowered, excess, r.fixed(from), r.fixed(to))
	return func(n *resliced) site.Watts { return from(n) + parts[n.rack].Of(to(n)-from(n)) }
}

// aim lifts the goals of the nodes that are heard toward some needs.
func (r *Reslicing) aim(need func(*Node) site.Watts) {
	goal := r.afford(func(n *resliced) site.Watts { return n.goal }, func(n *resliced) site.Watts {
		if n.silent {
			return 0
		}
		return need(r.state.Node(n.Node))
	})
	for i := range r.nodes {
		r.nodes[i].goal = goal(&r.nodes[i])
	}
}

// Step returns the longest step of the way by which no node's ceiling falls by more than a part of its peak.
func (r *Reslicing) Step(fall float64) *SetRaises {
	lowest := func(n *resliced) site.Watts { return n.has - site.Watts(fall*float64(n.peak)) }
	present := r.ceilings(func(n *resliced) site.Watts { return max(n.fixed, n.Watts) })
	// start takes no watts from any other node.
	start := func(n *resliced) site.Watts {
		if n.Ceiling > n.wanted && lowest(n) > max(present[n.rack], n.fixed) {
			return max(n.wanted, min(lowest(n), n.Ceiling))
		}
		return min(n.wanted, n.has)
	}
	taken := func(n *resliced) site.Watts { return max(n.fixed, n.Highest, start(n)) }
	end := r.afford(taken, func(n *resliced) site.Watts { return n.wanted })
	at := func(n *resliced, steps int) site.Watts {
		return start(n) + max(min(end(n), n.wanted)-start(n), 0)*site.Watts(steps)/resliceSteps
	}
	steps := sort.Search(resliceSteps, func(steps int) bool {
		ceilings := r.ceilings(func(n *resliced) site.Watts { return max(taken(n), at(n, steps+1)) })
		return slices.ContainsFunc(r.nodes, func(n resliced) bool { return max(ceilings[n.rack], taken(&n)) < lowest(&n) })
	})
	step := &SetRaises{Changed: r.state.head.Book.Wiring.Changed}
	step.NoneKept = r.state.head.Division.Kept && !r.crowded && !slices.ContainsFunc(r.nodes, func(n resliced) bool { return n.takes() > n.wanted })
	ceilings := r.ceilings(func(n *resliced) site.Watts { return max(taken(n), at(n, steps)) })
	for i := range r.nodes {
		n := &r.nodes[i]
		watts := at(n, steps)
		if max(watts, ceilings[n.rack], n.fixed) < lowest(n) { // its raise cannot end while its rack's ceiling falls
			watts = lowest(n)
		}
		if watts > 0 {
			step.Raises = append(step.Raises, Raise{Node: n.Node, Watts: watts})
		}
	}
	return step
}
