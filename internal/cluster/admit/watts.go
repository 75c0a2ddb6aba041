package admit

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// lot returns a number of the group's nodes that each offer size accelerators.
func (g *group) lot(size, nodes int, protected bool) state.Lot {
	return state.Lot{Feeder: g.feeder, Model: g.model, Size: size, Each: g.need(protected), Nodes: nodes}
}

// couldPower reports whether the caps would power a job on the nodes that are up, without some of them, if every other job ended.
func (a *Admitter) couldPower(d state.Demand, options []option, without []site.NodeID) bool {
	if d.Accelerators == 0 || !d.Protected && !a.state.CapsBind() {
		return true
	}
	return a.couldPowerBeside(nil, d, options, without)
}

// couldPowerBeside is couldPower if some more watts are withheld.
func (a *Admitter) couldPowerBeside(withheld state.Load, d state.Demand, options []option, without []site.NodeID) bool {
	lost := map[*group]int{}
	for _, id := range without {
		if n := a.pool.nodes.at(id); n.usable() {
			lost[n.group]++
		}
	}
	return slices.ContainsFunc(options, func(o option) bool {
		lots := make([]state.Lot, len(o.groups))
		for i, g := range o.groups {
			lots[i] = g.lot(g.size, g.usable-lost[g], d.Protected)
		}
		slices.SortFunc(lots, state.Cheaper)
		supply := withhold(a.whenEmpty(lots, d.Protected), withheld)
		return supply.Pack(d.Accelerators, o.Layout) != nil && a.limitsCouldPower(d, o, without)
	})
}

// cheapest takes the free accelerators on which a job needs the fewest watts, or returns nil if the caps allow it none.
// It finds what gather misses, which goes by how the job is spread.
func (p *pool) cheapest(size int, o option) (pieces []state.Piece) {
	supply := state.Supply{Site: p.headroom}
	for id := range p.feeders {
		supply.Feeders = append(supply.Feeders, p.feeders[id].headroom)
	}
	for _, g := range o.groups {
		for free := max(o.Each, 1); free <= g.size; free++ {
			if g.nodes[free] > 0 {
				supply.Lots = append(supply.Lots, g.lot(free, g.nodes[free], p.atPeak))
			}
		}
	}
	slices.SortStableFunc(supply.Lots, state.Cheaper)
	// Groups that differ only in their accelerators in service may offer equal lots, which share one list here.
	nodes := map[state.Lot][]site.NodeID{}
	for _, part := range supply.Pack(size, o.Layout) {
		lot := supply.Lots[part.Lot]
		lot.Nodes = 0
		if _, listed := nodes[lot]; !listed {
			for _, g := range o.groups {
				if g.lot(lot.Size, 0, p.atPeak) == lot {
					nodes[lot] = append(nodes[lot], g.byFree[lot.Size]...)
				}
			}
		}
		id := nodes[lot][0]
		nodes[lot] = nodes[lot][1:]
		pieces = append(pieces, state.Piece{Node: id, Slots: lowest(p.nodes.at(id).free, part.Count)})
	}
	for _, piece := range pieces {
		p.take(piece, +1)
	}
	return pieces
}
