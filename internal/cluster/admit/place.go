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
	shape     // enough are free, but not on the nodes that an even gang needs
	fragments // a job that may be split would be spread over too many nodes
	watts
	quota
	ramp
)

// option is one way to run a job: on these groups, and if it is even, in this layout.
type option struct {
	state.Layout
	groups []*group
}

// options returns the ways in which a job could run if the nodes were free and up.
func (p *pool) options(s *state.State, d state.Demand) (options []option) {
	where := func(suits func(*group) bool) []*group {
		return slices.DeleteFunc(slices.Clone(p.groups), func(g *group) bool { return g.capacity == 0 || !suits(g) })
	}
	if d.Shape != state.Even {
		return []option{{groups: where(func(g *group) bool { return d.Allows(g.model) })}}
	}
	for _, layout := range s.Layouts(d) {
		options = append(options, option{layout, where(func(g *group) bool { return g.model == layout.Model && g.size >= layout.Each })})
	}
	return options
}

// couldHold reports whether a job would fit if every other ended, without some of the nodes.
func (p *pool) couldHold(size int, options []option, without []site.NodeID) bool {
	return slices.ContainsFunc(options, func(o option) bool {
		sum := p.sum(o.groups)
		for _, id := range without {
			if n := &p.nodes[id]; n.usable() && slices.Contains(o.groups, n.group) {
				sum.usable--
				sum.capacity -= n.group.size
			}
		}
		return sum.capacity >= size && sum.usable >= o.Nodes
	})
}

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

// place takes a job's accelerators out of the pool. One that may be split takes at most limit nodes.
func (p *pool) place(size int, options []option, limit int) ([]state.Piece, obstacle) {
	nearest := accelerators
	for _, o := range options {
		pieces, obstacle := p.placeOn(size, o, limit)
		if obstacle == none {
			return pieces, none
		}
		nearest = max(nearest, obstacle)
	}
	return nil, nearest
}

func (p *pool) placeOn(size int, o option, limit int) ([]state.Piece, obstacle) {
	sum := p.sum(o.groups)
	need := p.nodesFor(&sum, size, o.Layout)
	switch {
	case sum.free < size:
		return nil, accelerators
	case o.Nodes > 0 && need > o.Nodes:
		return nil, shape
	case o.Nodes > 0:
		limit = o.Nodes
	case need > limit:
		return nil, fragments
	}
	preferred := o
	if need < level.StripeNodes || size <= level.StripeFrom(p.total.capacity, len(p.feeders)) {
		// Staying on one feeder is worth a node more than the site at large would take.
		if home := p.home(size, o, min(limit, need+1+need/4)); home != nil {
			preferred.groups = []*group{home}
		}
	}
	pieces, short := p.gather(size, preferred)
	if short > 0 || p.headroom < 0 {
		p.release(pieces)
		if pieces = p.cheapest(size, o); pieces == nil {
			return nil, watts
		}
	}
	if len(pieces) > limit { // the caps spread it, and may do so even on an empty site
		p.release(pieces)
		return nil, fragments
	}
	return pieces, none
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
		if site.Watts(size)*g.each > f.headroom || n > limit {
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
			node, count := p.offer(g, need)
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
		piece := state.Piece{Node: best.node, Slots: lowest(p.nodes[best.node].free, best.count)}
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

// offer returns the group's tightest node, and how many of need accelerators it has free and its feeder's cap allows.
func (p *pool) offer(g *group, need int) (site.NodeID, int) {
	free, headroom := g.tightest(need), p.feeders[g.feeder].headroom
	if free == 0 || headroom < 0 {
		return 0, 0
	}
	id := g.byFree[free][len(g.byFree[free])-1]
	count := min(free, need)
	if g.each > 0 {
		count = int(min(site.Watts(count), headroom/g.each))
	}
	return id, count
}

// lowest returns the first count of slots.
func lowest(slots site.Slots, count int) site.Slots {
	rest := slots
	for range count {
		rest &= rest - 1
	}
	return slots &^ rest
}
