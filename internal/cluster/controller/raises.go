package controller

import (
	"maps"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// raiseSearch finds the next raises of the nodes' ceilings. It shares nothing that changes with the leader.
type raiseSearch struct {
	state   *state.State
	sealed  bool
	resting []site.FeederID
	silent  []site.NodeID // in order
	// fall is the part of its peak by which a step may lower a node's ceiling.
	fall    float64
	settled settledSlices

	// stranded are the pools in which some node lends nothing, although admission counts on its slice.
	stranded map[int]bool
	// It finds [state.State.Pins], or else a step, or neither.
	pins, step *state.SetRaises
}

// settledSlices has what the raises were last found to be right for.
type settledSlices struct {
	needs   state.Needs
	changed uint64
	alive   int
}

func (s *raiseSearch) run() {
	s.stranded = s.strandedPools()
	s.pins = s.state.Pins(s.borrowsNoSlices)
	if s.pins != nil {
		return
	}
	if way := s.wayToRaises(); way != nil {
		s.step = way.Step(s.fall)
	}
}

func (s *raiseSearch) isSilent(id site.NodeID) bool {
	_, silent := slices.BinarySearch(s.silent, id)
	return silent
}

// wayToRaises returns nil if they are as they should be, or if the nodes have yet to confirm the last step.
func (s *raiseSearch) wayToRaises() *state.Reslicing {
	settled, wiring := &s.settled, &s.state.Book().Wiring
	if wiring.Fitting() {
		return nil
	}
	needs, alive := s.unlentNeeds(), s.state.Total().Nodes-len(s.silent)
	if settled.changed == wiring.Changed && settled.alive == alive && maps.Equal(settled.needs, needs) {
		return nil
	}
	way := s.state.Reslice(needs, s.isSilent)
	if way == nil {
		*settled = settledSlices{needs, wiring.Changed, alive}
	}
	return way
}

// unlentNeeds returns the nodes' needs, or none if even slices and loans meet them.
func (s *raiseSearch) unlentNeeds() state.Needs {
	if !s.sealed && len(s.resting)+len(s.stranded) == 0 {
		return nil
	}
	return s.state.Needs(s.borrowsNoSlices)
}

func (s *raiseSearch) borrowsNoSlices(node *state.Node) bool {
	stranded := slices.ContainsFunc(s.state.PoolsOf(node), func(pool int) bool { return s.stranded[pool] })
	return s.sealed || stranded || slices.Contains(s.resting, node.Feeder)
}

// strandedPools returns those of the nodes that are not heard and have no peak kept for them, as when they are off.
// Only a node's own promise lends its slices.
func (s *raiseSearch) strandedPools() map[int]bool {
	pools := map[int]bool{}
	for _, id := range s.silent {
		if node := s.state.Node(id); node != nil && node.Weight() == 0 {
			for _, pool := range s.state.PoolsOf(node) {
				pools[pool] = true
			}
		}
	}
	return pools
}
