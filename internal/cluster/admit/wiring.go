package admit

import (
	"math"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// limits is the pool's account of the wiring's named limits. It does nothing unless some of them can stop a job.
type limits struct {
	state *state.State // nil while none can
	spent state.Spending
	// last is the one that last kept a job off a node, by name.
	last string
}

func (l *limits) reset(s *state.State) {
	if *l = (limits{}); s.Scant() {
		l.state, l.spent = s, state.Spending{}
	}
}

func (l *limits) spend(id site.NodeID, watts site.Watts) {
	if l.state == nil {
		return
	}
	if node := l.state.Node(id); node != nil {
		l.state.Spend(l.spent, node, watts)
	}
}

// allows returns how many of count accelerators the limits above a node can power.
func (l *limits) allows(id site.NodeID, count int, each site.Watts) int {
	if l.state == nil {
		return count
	}
	limit, headroom := l.state.Tightest(l.state.Node(id), l.spent)
	if headroom >= site.Watts(count)*each {
		return count
	}
	l.last = l.state.Wiring().Limits[limit].Name
	return int(max(headroom, 0) / max(each, 1))
}

// passOver withholds each group's tightest node for as long as its limits cannot power least
// accelerators there, so that the next is offered. It returns a function that undoes it.
func (p *pool) passOver(groups []*group, need, least int) (undo func()) {
	var undos []func()
	for _, g := range groups {
		for free := g.tightest(need); free >= least; free = g.tightest(need) {
			id := g.byFree[free][len(g.byFree[free])-1]
			if p.limits.allows(id, least, p.nodes[id].each) == least {
				break
			}
			undos = append(undos, p.withhold([]state.Piece{{Node: id, Slots: math.MaxUint64}}))
		}
	}
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}
