package controller

import (
	"maps"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/corridor"
)

// This file proposes the raises of state/raises.go for the nodes that cannot borrow slices: sealed ones, and those of a feeder that rests.
// A sealed node's least draws rest on its ceiling, so there the ceilings fall in steps, as corridor/clearance.go describes.

// reslicer is what the leader keeps for that.
type reslicer struct {
	// clearance is [corridor.Contract.Clearance].
	clearance float64
	// The raises were last found to be right for these needs and slices, with so many nodes alive.
	needs   state.Needs
	changed uint64
	alive   int
}

func (l *leader) reslice() {
	r, wiring := &l.reslicer, &l.state.Book().Wiring
	if wiring.Fitting() {
		return
	}
	needs, alive := l.unlentNeeds(), l.admitter.AliveNodes()
	if r.changed == wiring.Changed && r.alive == alive && maps.Equal(r.needs, needs) {
		return
	}
	way := l.state.Reslice(needs, func(id site.NodeID) bool { return !l.admitter.Alive(id) })
	if way == nil {
		*r = reslicer{needs: needs, changed: wiring.Changed, alive: alive}
		return
	}
	*r = reslicer{}
	if !l.sealed() {
		l.post(&state.Command{SetRaises: way.Step(1)})
		return
	}
	r.clearance = corridor.Clearance(l.bounds(), l.state.Total().Floors+l.state.Total().Weights)
	for id := range site.FeederID(len(l.state.Feeders())) {
		if l.admitter.FeederAlive(id) && !l.sealer.watch.Cleared(l.Time(l.now), id, r.clearance) {
			return
		}
	}
	l.post(&state.Command{SetRaises: way.Step(r.clearance)})
}

// unlentNeeds returns the nodes' needs, or none if even slices and loans meet them.
func (l *leader) unlentNeeds() state.Needs {
	if !l.sealed() && len(l.host.resting) == 0 {
		return nil
	}
	needs, uneven := l.state.Needs(func(node *state.Node) bool { return l.sealed() || slices.Contains(l.host.resting, node.Feeder) })
	if !uneven {
		return nil
	}
	return needs
}
