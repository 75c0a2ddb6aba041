package admit

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// This file keeps starts within the named limits, as they stand after any stated loss.

// maxStrained is how many of a shelf's tightest domains are looked at for one whose limits have watts to spare.
const maxStrained = 16

// limit is one pool of a named limit.
type limit struct {
	// headroom is as a feeder's. aboveFloors is what it leaves for all its jobs, and peaks what they could use.
	headroom, aboveFloors, peaks site.Watts
}

// limits are the pools of a state's wiring. Each is read when a round first meets it, so that a round costs nothing for the others.
type limits struct {
	state *state.State
	read  map[int]*limit
	// aboveRack has those of read that are above each rack.
	aboveRack map[int][]*limit
	// silent is what is withheld for silent nodes, under any cap.
	silent state.Load
	// protecting says that this round has counted a protected job, which can fill a limit that the least level never could.
	protecting bool
}

// above returns those above a node.
func (l *limits) above(id site.NodeID) []*limit {
	if l.state == nil || len(l.state.Tree().Pools) == 0 || l.state.Node(id) == nil {
		return nil
	}
	node := l.state.Node(id)
	rack, listed := l.state.RackIndex(node)
	if !listed {
		return nil
	}
	above, known := l.aboveRack[rack]
	if !known {
		for _, pool := range l.state.PoolsOf(node) {
			above = append(above, l.of(pool))
		}
		if l.aboveRack == nil {
			l.aboveRack = map[int][]*limit{}
		}
		l.aboveRack[rack] = above
	}
	return above
}

func (l *limits) of(pool int) *limit {
	if l.read == nil {
		l.read = map[int]*limit{}
	}
	if l.read[pool] == nil {
		room := l.state.PoolRoom(pool)
		l.read[pool] = &limit{room.AboveFloors - room.Least - l.silent[state.PoolCap(pool)], room.AboveFloors, room.Peaks}
	}
	return l.read[pool]
}

// bind reports whether some limit may be too low for all its accelerators to compute at the least level.
func (l *limits) bind() bool { return l.protecting || l.state != nil && l.state.LimitsBind() }

// headroom returns the least above a node.
func (l *limits) headroom(id site.NodeID) site.Watts {
	headroom := site.Watts(state.NoCap)
	if l.bind() {
		for _, above := range l.above(id) {
			headroom = min(headroom, above.headroom)
		}
	}
	return headroom
}

// take uses up what some accelerators need at the least level, and could use at their peak.
func (l *limits) take(id site.NodeID, least, peak site.Watts) {
	for _, above := range l.above(id) {
		above.headroom -= least
		above.peaks += peak
	}
}

// strain is [pool.strain] for the limits above a node, whose jobs could use so many watts more.
func (l *limits) strain(id site.NodeID, more site.Watts) (steps int) {
	for _, above := range l.above(id) {
		steps = max(steps, strainOf(above.peaks+more, above.aboveFloors))
	}
	return steps
}

// beneathLimits takes a job's accelerators from one node after another, or returns nil if the limits allow it none.
// gather asks only each group's tightest node, and cheapest knows only the feeders.
func (p *pool) beneathLimits(size int, o option) (pieces []state.Piece) {
	if p.headroom < site.Watts(size)*o.leastEach() {
		return nil
	}
	parts := state.Parts{Short: size, Nodes: o.Nodes}
	for _, id := range emptiestFirst(o) {
		n := p.nodes.at(id)
		if !n.left.Covers(o.request) {
			continue
		}
		count := parts.Take(p.affordable(id, n.free.Count()))
		if count > 0 {
			piece := state.Piece{Node: id, Slots: lowest(n.free, count)}
			p.take(piece, +1)
			pieces = append(pieces, piece)
		}
		if parts.Short == 0 && p.headroom >= 0 {
			return pieces
		}
	}
	p.release(pieces)
	return nil
}

// emptiestFirst returns the nodes that have room for a part of a job: those that need the fewest watts, and then the emptiest.
func emptiestFirst(o option) (nodes []site.NodeID) {
	groups := slices.SortedStableFunc(slices.Values(o.groups), func(a, b *group) int { return cmp.Compare(a.each, b.each) })
	for len(groups) > 0 {
		alike := 1
		for alike < len(groups) && groups[alike].each == groups[0].each {
			alike++
		}
		for free := site.MaxAccelerators; free >= max(o.Each, 1); free-- {
			for _, g := range groups[:alike] {
				nodes = append(nodes, g.byFree[free]...)
			}
		}
		groups = groups[alike:]
	}
	return nodes
}

// limitsCouldPower is [Admitter.couldPower] for the named limits.
func (a *Admitter) limitsCouldPower(d state.Demand, o option, without []site.NodeID) bool {
	return a.state.LimitsCouldPower(d, o.Layout, a.keptFrom(d.Protected), func(record *state.Node) int {
		if !a.pool.known(record.ID) {
			return 0
		}
		n := a.pool.nodes.at(record.ID)
		if !n.usable() || !slices.Contains(o.groups, n.group) || slices.Contains(without, record.ID) {
			return 0
		}
		if o.listed != nil && len(o.listed) >= o.Nodes && !slices.Contains(o.listed, record.ID) {
			return 0
		}
		return n.group.size
	})
}

// limitsNeeded returns what the kept pieces of a job would need of each limit above them.
func (p *pool) limitsNeeded(w want, pieces []state.Piece) map[*site.Watts]site.Watts {
	needs := map[*site.Watts]site.Watts{}
	for i := 0; p.limits.bind() && i < len(pieces); i++ {
		g := p.nodes.at(pieces[i].Node).group
		watts := site.Watts(min(pieces[i].Slots.Count(), g.size)) * g.need(w.protected)
		for _, above := range p.limits.above(pieces[i].Node) {
			needs[&above.headroom] = min(needs[&above.headroom]+watts, site.Watts(w.size)*g.need(w.protected))
		}
	}
	return needs
}
