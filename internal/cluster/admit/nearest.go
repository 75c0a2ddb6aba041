package admit

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// If no time limit says where a gang will fit, any node may be the one that it needs. To keep them all idles the holes
// of the nodes that empty last, for hours. So at first only as many are kept as it needs, those nearest to having room.
//
// That is a guess, and a job on one of those may never end. So the number doubles each time that other jobs have passed
// the gang by some amount, until all are kept:
//
//	nodes kept = the gang's nodes × 2^⌊accelerators started since its wait began ÷ max(passedBy × its size, the site ÷ widenDivisor)⌋
//
// The count is of starts and not of time, so it suits jobs of seconds and of days alike, and it bounds what can pass a gang.

// After mostDoublings, that is every node of the largest site.
const mostDoublings = 18

// keptTimes returns how many times the nodes that it needs are kept for a waiting job.
func (r *round) keptTimes(e entry) int {
	passed := max(r.tally.started-r.waits[e.id].started, 0)
	step := max(passedBy*e.size, r.pool.total.capacity/widenDivisor, 1)
	return 1 << min(passed/step, mostDoublings)
}

// roomFor returns what is free for a job on so many times the nodes that it needs. For one that may be split, that is all that it could use.
func (r *round) roomFor(w want, times int) (pieces []state.Piece) {
	defer r.pool.withhold(r.closedTo(w))()
	least := 0.0
	for _, o := range w.options {
		if o.Nodes == 0 {
			return r.pool.allFree(o)
		}
		nodes := r.nearestPowered(w, o, times)
		if len(nodes) < o.Nodes {
			continue
		}
		lack := meanLack(nodes[:o.Nodes])
		if times == 1 && pieces != nil { // one model is enough
			if lack >= least {
				continue
			}
			pieces = nil
		}
		least = lack
		for _, n := range nodes {
			pieces = append(pieces, state.Piece{Node: n.id, Slots: lowest(r.pool.nodes.at(n.id).free, o.Each)})
		}
	}
	return pieces
}

// nearestPowered is [packing.nearest], widened until the named limits could power the gang on those nodes.
// The emptiest nodes are often empty just because their racks have few watts.
func (r *round) nearestPowered(w want, o option, times int) []prospect {
	nodes := r.pool.newPacking(w.size, o).nearest(times)
	for !r.limitsCouldPowerOn(w, o, nodes) {
		times *= 2
		more := r.pool.newPacking(w.size, o).nearest(times)
		if len(more) <= len(nodes) {
			break
		}
		nodes = more
	}
	return nodes
}

func (r *round) limitsCouldPowerOn(w want, o option, nodes []prospect) bool {
	offers := make(map[site.NodeID]int, len(nodes))
	for _, n := range nodes {
		offers[n.id] = r.pool.nodes.at(n.id).group.size
	}
	demand := state.Demand{Accelerators: w.size, Protected: w.protected}
	return r.state.LimitsCouldPower(demand, o.Layout, r.keptFrom(w.protected), func(node *state.Node) int { return offers[node.ID] })
}

// allFree returns every free accelerator that a job which may be split could use.
func (p *pool) allFree(o option) (pieces []state.Piece) {
	add := func(id site.NodeID) {
		if free := p.nodes.at(id).free; free != 0 {
			pieces = append(pieces, state.Piece{Node: id, Slots: free})
		}
	}
	if o.listed != nil {
		for _, id := range p.newPacking(0, o).suitable(slices.Values(o.listed)) {
			add(id)
		}
		return pieces
	}
	for _, g := range o.groups {
		for _, id := range slices.Concat(g.byFree[1 : g.size+1]...) {
			add(id)
		}
	}
	return pieces
}

// A prospect is a node that a gang could use, and how far it is from having room.
type prospect struct {
	id site.NodeID
	// lack adds up the parts that it lacks of the accelerators, the processors and the memory.
	lack float64
}

func meanLack(nodes []prospect) (lack float64) {
	for _, n := range nodes {
		lack += n.lack
	}
	return lack / float64(len(nodes))
}

func (k *packing) suitable(nodes iter.Seq[site.NodeID]) []site.NodeID {
	return slices.DeleteFunc(slices.Collect(nodes), func(id site.NodeID) bool { return !k.suits(id) })
}

// prospects returns those of some nodes that the gang could use, the nearest to having room first.
func (k *packing) prospects(nodes iter.Seq[site.NodeID]) (found []prospect) {
	part := func(need, has int64) float64 { return float64(max(need-max(has, 0), 0)) / float64(max(need, 1)) }
	for _, id := range k.suitable(nodes) {
		n := k.nodes.at(id)
		lack := part(int64(k.Each), int64(n.free.Count())) + part(k.request.MilliCPUs, n.left.MilliCPUs) + part(k.request.MemoryBytes, n.left.MemoryBytes)
		found = append(found, prospect{id, lack})
	}
	slices.SortFunc(found, func(a, b prospect) int { return cmp.Or(cmp.Compare(a.lack, b.lack), cmp.Compare(a.id, b.id)) })
	return slices.Compact(found)
}

func atMost[T any](items []T, count int) []T { return items[:min(len(items), count)] }

// nearest returns up to so many times the nodes that the gang needs. The first of them would do for it if they were empty.
func (k *packing) nearest(times int) []prospect {
	if k.segment > 0 {
		return k.nearestDomains(times)
	}
	listed := k.prospects(slices.Values(k.listed))
	if k.confined() {
		return atMost(listed, times*k.Nodes)
	}
	k.pinned = map[site.NodeID]bool{}
	for _, id := range k.listed {
		k.pinned[id] = true
	}
	count := times * (k.Nodes - len(k.listed))
	return slices.Concat(listed, atMost(k.prospects(slices.Values(k.emptiest(count+len(listed)))), count))
}

// emptiest returns nodes among which are about so many that are nearest to having room, some perhaps twice.
func (k *packing) emptiest(count int) (nodes []site.NodeID) {
	if k.request != (state.Resources{}) {
		count += maxProspects
	}
	for free := k.option.widest(); free >= 0; free-- {
		for _, g := range k.option.groups {
			nodes = append(nodes, atMost(g.byFree[free], count-len(nodes))...)
		}
	}
	if k.request == (state.Resources{}) {
		return nodes
	}
	for _, g := range k.option.groups { // those that have room need not be the emptiest
		for v := range g.roster.fitting(k.Each, k.request) {
			if len(nodes) == 2*count {
				return nodes
			}
			nodes = append(nodes, v.id)
		}
	}
	return nodes
}

// nearestDomains is nearest for a gang in segments. It looks at the nodes of only those domains in which most is free.
func (k *packing) nearestDomains(times int) (nodes []prospect) {
	type candidate struct {
		nodes []prospect
		// gives is how many of those the gang could take, and lack their mean.
		gives int
		lack  float64
	}
	byFree := map[int][]bin{}
	for b := range k.largeEnough {
		byFree[b.free] = append(byFree[b.free], b)
	}
	var examined []candidate
	enough := 2*times*k.Nodes + maxProspects
	for _, free := range slices.Backward(slices.Sorted(maps.Keys(byFree))) {
		for bins := byFree[free]; len(bins) > 0 && enough > 0; bins = bins[1:] {
			found := k.prospects(bins[0].members(0, state.Resources{}))
			gives := min(len(found)-len(found)%k.segment, k.Nodes)
			if gives > 0 {
				examined = append(examined, candidate{found, gives, meanLack(found[:gives])})
				enough -= gives
			}
		}
	}
	slices.SortStableFunc(examined, func(a, b candidate) int { return cmp.Compare(a.lack, b.lack) })
	short := times * k.Nodes
	for _, c := range examined {
		gives := min(c.gives, short)
		nodes = append(nodes, atMost(c.nodes, times*gives)...)
		short -= gives
	}
	return nodes
}
