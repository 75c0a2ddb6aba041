package admit

import (
	"cmp"
	"math"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/level"
)

// obstacle is what keeps a job from starting. A later one is nearer to a start.
type obstacle uint8

const (
	none obstacle = iota
	accelerators
	shape     // enough are free, but not on nodes such as the job needs
	fragments // a job that may be split would be spread over too many nodes
	watts
	curtailment // one could not be met if it started where there is room
	quota
	ramp
)

func (p *pool) sum(groups []*group) (sum stock) {
	if len(groups) == len(p.groups) {
		return p.total
	}
	for _, g := range groups {
		sum.usable, sum.capacity, sum.free = sum.usable+g.usable, sum.capacity+g.capacity, sum.free+g.free
		for free := range g.size + 1 {
			sum.nodes[free] += g.nodes[free]
		}
	}
	return sum
}

// place takes a job's accelerators, processors and memory out of the pool. One that may be split takes at most limit nodes.
func (p *pool) place(size int, options []option, limit int) ([]state.Piece, obstacle) {
	nearest := accelerators
	for _, o := range options {
		pieces, obstacle := p.placeOn(size, o, limit)
		if obstacle == none && size > 0 && p.overspent(pieces) {
			p.release(pieces)
			obstacle = watts
		}
		if obstacle != none {
			nearest = max(nearest, obstacle)
			continue
		}
		p.reserve(pieces, o.request, +1)
		if o.packs {
			p.rank(pieces, o.within)
		}
		return pieces, none
	}
	return nil, nearest
}

func (p *pool) placeOn(size int, o option, limit int) ([]state.Piece, obstacle) {
	if o.former != nil {
		return p.placeAsBefore(o.former)
	}
	sum := p.sum(o.groups)
	need := p.nodesFor(&sum, size, o.Layout)
	switch {
	case sum.free < size:
		return nil, accelerators
	case o.Nodes > 0 && need > o.Nodes, o.request != state.Resources{} && p.roomWithRequest(size, o) < cmp.Or(o.Nodes, size):
		return nil, shape
	case o.Nodes > 0:
		limit = o.Nodes
	case need > limit:
		return nil, fragments
	}
	for _, layout := range o.compact {
		if layout.Nodes > limit {
			continue
		}
		if pieces, obstacle := p.placeOn(size, o.in(layout), limit); obstacle == none {
			return pieces, none
		}
	}
	switch {
	case o.Nodes == 0 && o.listed != nil:
		return p.splitOverList(size, o)
	case o.listed != nil || o.segment > 0 || size == 0:
		return p.pack(size, o)
	case o.packs && (o.Nodes > 1 || o.Nodes == 1 && !p.hasHole(o)):
		if pieces, obstacle := p.pack(size, o); obstacle == none {
			return pieces, none
		}
	}
	return p.stripe(size, o, need, limit)
}

// stripe places a job by the feeders alone: a small one on one, and a large one across all. It needs at least need nodes.
func (p *pool) stripe(size int, o option, need, limit int) ([]state.Piece, obstacle) {
	preferred := o
	if need < level.StripeNodes || size <= level.StripeFrom(p.total.capacity, len(p.feeders)) {
		// Staying on one feeder is worth a node more than the site at large would take.
		if home := p.home(size, o, min(limit, need+1+need/4)); home != nil {
			preferred.groups = []*group{home}
		}
	}
	pieces, short := p.gather(size, preferred)
	if (short > 0 || len(pieces) > limit) && o.request != (state.Resources{}) { // home counts only accelerators
		p.release(pieces)
		pieces, short = p.gather(size, o)
	}
	if short > 0 || p.headroom < 0 {
		p.release(pieces)
		if p.limits.bind() {
			pieces = p.beneathLimits(size, o)
		} else {
			pieces = p.cheapestWithRequest(size, o)
		}
	}
	if pieces == nil {
		return nil, watts
	}
	if len(pieces) > limit { // the caps or its request spread it, and may do so even on an empty site
		p.release(pieces)
		return nil, fragments
	}
	return pieces, none
}

// hasHole reports whether a job of one node fits one that is partly in use.
func (p *pool) hasHole(o option) bool {
	return slices.ContainsFunc(o.groups, func(g *group) bool {
		if free := g.tightest(o.Each); free < o.Each || free == g.size {
			return false
		}
		id, count := p.offer(g, o.Each, o.request)
		return count == o.Each && p.nodes.at(id).free.Count() < g.size
	})
}

// splitOverList places a job that may be split on its listed nodes: those that need the fewest watts, and then the emptiest.
func (p *pool) splitOverList(size int, o option) (pieces []state.Piece, _ obstacle) {
	k := p.newPacking(size, o)
	nodes := slices.DeleteFunc(slices.Clone(o.listed), func(id site.NodeID) bool { return !k.hasRoom(id) })
	slices.SortStableFunc(nodes, func(a, b site.NodeID) int {
		m, n := p.nodes.at(a), p.nodes.at(b)
		return cmp.Or(cmp.Compare(m.group.each, n.group.each), n.free.Count()-m.free.Count())
	})
	short, free := size, 0
	for _, id := range nodes {
		slots := p.nodes.at(id).free
		free += slots.Count()
		if count := p.affordable(id, min(slots.Count(), short)); count > 0 {
			piece := state.Piece{Node: id, Slots: lowest(slots, count)}
			p.take(piece, +1)
			pieces, short = append(pieces, piece), short-count
		}
	}
	if short == 0 && p.headroom >= 0 {
		return pieces, none
	}
	p.release(pieces)
	if free < size {
		return nil, shape
	}
	return nil, watts
}

// nodesFor returns the fewest nodes of a stock that could take a job now, or math.MaxInt.
func (p *pool) nodesFor(s *stock, size int, layout state.Layout) int {
	switch {
	case s.free < size || layout.Nodes > p.ready(s, layout):
		return math.MaxInt
	case layout.Nodes > 0:
		return layout.Nodes
	}
	count := 0
	for free := p.widest; size > 0; free-- {
		n := min(s.nodes[free], (size+free-1)/free)
		count += n
		size -= n * free
	}
	return count
}

// ready returns how many nodes of a stock have room for a part of an even gang.
func (p *pool) ready(s *stock, layout state.Layout) (nodes int) {
	for _, n := range s.nodes[layout.Each : p.widest+1] {
		nodes += n
	}
	return nodes
}

// home returns the group that can hold a whole job on the fewest nodes, at most limit, or nil.
// Among those, an even gang takes the tightest fit, which leaves whole nodes for others. Then
// it is the one whose feeder is least full, in all and of this kind of job.
func (p *pool) home(size int, o option, limit int) (best *group) {
	bestRoom, bestLoad := math.MaxInt, math.Inf(1)
	for _, g := range o.groups {
		f := &p.feeders[g.feeder]
		n := p.nodesFor(&g.stock, size, o.Layout)
		if site.Watts(size)*g.need(p.atPeak) > f.headroom || n > limit {
			continue
		}
		room, load := g.tightest(o.Each), f.load(size)
		if cmp.Or(cmp.Compare(n, limit), cmp.Compare(room, bestRoom), cmp.Compare(load, bestLoad)) < 0 {
			best, limit, bestRoom, bestLoad = g, n, room, load
		}
	}
	return best
}

// load is how full a feeder would be with half of a job added, counting the
// jobs of that kind twice.
func (f *feeder) load(size int) float64 {
	return float64(f.capacity-f.free+f.kinds[kind(size)]+size) / float64(f.capacity)
}

// gather takes the largest pieces that the groups offer, or those of the layout, each from the
// group that has so far given the least for its size. It returns how many accelerators it came short.
func (p *pool) gather(size int, o option) (pieces []state.Piece, short int) {
	given := make([]int, len(o.groups))
	for short = size; short > 0; {
		var best struct {
			node         site.NodeID
			count, group int
			share, load  float64
		}
		need, least := short, 1
		if left := o.Nodes - len(pieces); left > 0 {
			need = (short + left - 1) / left
			least = need
		}
		for i, g := range o.groups {
			node, count := p.offer(g, need, o.request)
			if count < max(least, best.count) {
				continue
			}
			share, load := float64(given[i])/float64(g.capacity), p.feeders[g.feeder].load(size)
			if count > best.count || share < best.share || share == best.share && load < best.load {
				best.node, best.count, best.group, best.share, best.load = node, count, i, share, load
			}
		}
		if best.count == 0 {
			break
		}
		piece := state.Piece{Node: best.node, Slots: lowest(p.nodes.at(best.node).free, best.count)}
		p.take(piece, +1)
		if pieces = append(pieces, piece); o.Nodes > 0 { // the node must not be offered again
			defer p.withhold([]state.Piece{{Node: best.node, Slots: math.MaxUint64}})()
		}
		given[best.group] += best.count
		short -= best.count
	}
	return pieces, short
}

// tightest returns how much is free on the group's tightest node that has need accelerators free, or else on its emptiest.
func (g *group) tightest(need int) (best int) {
	for free := 1; free <= g.size && best < need; free++ {
		if g.nodes[free] > 0 {
			best = free
		}
	}
	return best
}

// offer returns the group's tightest node that has a request's resources, and how many of need accelerators it has free and the caps allow.
func (p *pool) offer(g *group, need int, request state.Resources) (site.NodeID, int) {
	free := g.tightest(need)
	if free == 0 {
		return 0, 0
	}
	id := g.byFree[free][len(g.byFree[free])-1]
	if request != (state.Resources{}) {
		id, free = p.tightestWithRequest(g, min(need, free), request)
	}
	if free == 0 {
		return 0, 0
	}
	return id, max(p.affordable(id, min(free, need)), 0)
}

// affordable returns how many of count accelerators the caps beneath the site's allow on a node, or -1 if they allow no task there at all.
func (p *pool) affordable(id site.NodeID, count int) int {
	g := p.nodes.at(id).group
	switch headroom := min(p.feeders[g.feeder].headroom, p.limits.headroom(id)); {
	case headroom < 0:
		return -1
	case site.Watts(count)*g.need(p.atPeak) > headroom:
		return int(headroom / g.need(p.atPeak))
	}
	return count
}

// strain returns by how many steps the jobs under a node's feeder or limits would be held below their peaks, with so many accelerators more.
// It is 0 where the cap would not bind. The steps are coarse, so that a tight fit decides among feeders that are about as short.
func (p *pool) strain(id site.NodeID, accelerators int) int {
	g := p.nodes.at(id).group
	f := &p.feeders[g.feeder]
	return max(strainOf(site.Watts(f.capacity-f.free+accelerators)*g.peak, f.aboveFloors), p.limits.strain(id, site.Watts(accelerators)*g.peak))
}

func strainOf(wanted, aboveFloors site.Watts) int {
	if wanted <= max(aboveFloors, 0) {
		return 0
	}
	return 1 + int(strainSteps*(wanted-aboveFloors)/wanted)
}

// lowest returns the first count of slots.
func lowest(slots site.Slots, count int) site.Slots {
	rest := slots
	for range count {
		rest &= rest - 1
	}
	return slots &^ rest
}
