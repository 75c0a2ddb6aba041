package admit

import (
	"math/bits"

	"splay/internal/site"
	"splay/internal/state"
)

// pool indexes the free accelerators of the nodes that can take work.
type pool struct {
	nodes   []node // by id
	feeders []feeder
	total   stock
	widest  int // the most accelerators on any node
	alive   int
	// headroom is the site's, in watts.
	headroom site.Watts
}

type node struct {
	feeder      site.FeederID
	size, out   int // its accelerators, and how many are out of service
	free        site.Slots
	each        site.Watts // what an accelerator needs above its floor
	open, alive bool
	at          int // place in its feeder's byFree
}

func (n *node) usable() bool { return n.open && n.alive }

// stock counts over usable nodes.
type stock struct {
	capacity, free int
	// nodes[n] is how many have exactly n accelerators free.
	nodes [site.MaxAccelerators + 1]int
}

type feeder struct {
	stock
	byFree [site.MaxAccelerators + 1][]site.NodeID
	// kinds counts the accelerators in use by jobs of each kind.
	kinds    [bits.UintSize + 1]int
	alive    int
	each     site.Watts // the most of any of its nodes
	headroom site.Watts
}

// kind sorts jobs by the only thing known of them before they run.
func kind(size int) int { return bits.Len(uint(size)) }

// update takes a node's record.
func (p *pool) update(s *state.State, record *state.Node) {
	h := &record.Hardware
	for len(p.feeders) <= int(record.Feeder) {
		p.feeders = append(p.feeders, feeder{})
	}
	for len(p.nodes) <= int(record.ID) {
		p.nodes = append(p.nodes, node{})
	}
	p.edit(record.ID, func(n *node) {
		n.feeder, n.size, n.free, n.each = record.Feeder, h.Accelerators, record.Usable(), s.LeastWatts(h)
		n.out = record.OutOfService.Count()
		n.open, n.alive = record.Open() && s.Covered(record), n.alive && !record.Removed && !record.Revoked
		p.feeders[n.feeder].each = max(p.feeders[n.feeder].each, n.each)
	})
	p.widest = max(p.widest, h.Accelerators)
}

func (p *pool) edit(id site.NodeID, change func(*node)) {
	n := &p.nodes[id]
	p.index(id, -1)
	change(n)
	p.index(id, +1)
}

// index enters a node in the counts and lists, or with sign -1 takes it out.
func (p *pool) index(id site.NodeID, sign int) {
	n := &p.nodes[id]
	f := &p.feeders[n.feeder]
	if n.alive {
		p.alive += sign
		f.alive += sign
	}
	if !n.usable() {
		return
	}
	free := n.free.Count()
	for _, s := range [...]*stock{&p.total, &f.stock} {
		s.capacity += sign * (n.size - n.out)
		s.free += sign * free
		s.nodes[free] += sign
	}
	list := f.byFree[free]
	if sign > 0 {
		n.at, f.byFree[free] = len(list), append(list, id)
		return
	}
	last := list[len(list)-1]
	list[n.at], p.nodes[last].at = last, n.at
	f.byFree[free] = list[:len(list)-1]
}

// setHeadroom reads the watts that are left.
func (p *pool) setHeadroom(s *state.State) {
	p.headroom = s.Headroom()
	for id := range p.feeders {
		p.feeders[id].headroom = s.FeederHeadroom(site.FeederID(id))
	}
}

// take uses up a piece's accelerators and watts, or with sign -1 gives them back.
func (p *pool) take(piece state.Piece, sign int) {
	p.edit(piece.Node, func(n *node) {
		n.free ^= piece.Slots
		watts := site.Watts(sign*piece.Slots.Count()) * n.each
		p.headroom -= watts
		p.feeders[n.feeder].headroom -= watts
	})
}

func (p *pool) release(pieces []state.Piece) {
	for _, piece := range pieces {
		p.take(piece, -1)
	}
}

// count enters a job in its feeders' kinds, or with sign -1 takes it out.
func (p *pool) count(size int, pieces []state.Piece, sign int) {
	for _, piece := range pieces {
		if int(piece.Node) < len(p.nodes) && p.nodes[piece.Node].size > 0 {
			p.feeders[p.nodes[piece.Node].feeder].kinds[kind(size)] += sign * piece.Slots.Count()
		}
	}
}
