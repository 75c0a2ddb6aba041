package admit

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// reserve uses up a request's processors and memory on the node of each piece, or with sign -1 gives them back.
func (p *pool) reserve(pieces []state.Piece, request state.Resources, sign int) {
	if request == (state.Resources{}) {
		return
	}
	for _, piece := range pieces {
		n := p.nodes.at(piece.Node)
		if n.group.resources != (state.Resources{}) {
			n.left = n.left.Plus(request, -sign)
			p.survey.touch(piece.Node)
		}
	}
}

// withholdFor is [pool.withhold] for a job's room, which includes its request on each of those nodes. What is
// left there may become negative, and then no job that requests it fits until that much has come free.
func (p *pool) withholdFor(w want, pieces []state.Piece) (undo func()) {
	giveBack := p.withhold(pieces)
	if w.request == (state.Resources{}) {
		return giveBack
	}
	nodes := slices.SortedFunc(slices.Values(pieces), func(a, b state.Piece) int { return cmp.Compare(a.Node, b.Node) })
	nodes = slices.CompactFunc(nodes, func(a, b state.Piece) bool { return a.Node == b.Node })
	p.reserve(nodes, w.request, +1)
	return func() {
		p.reserve(nodes, w.request, -1)
		giveBack()
	}
}

// unplace undoes [round.place].
func (r *round) unplace(w want, pieces []state.Piece) {
	r.protect(w, pieces, -1)
	r.pool.release(pieces)
	r.pool.reserve(pieces, w.request, -1)
}

// roomWithRequest returns how many nodes have room for a part of an even gang, processors and memory included. For a job
// that may be split, it counts the free accelerators on such nodes. It stops at the job's size, and leaves its list and topology aside.
func (p *pool) roomWithRequest(size int, o option) (room int) {
	p.resurvey()
	for _, g := range o.groups {
		for v := range g.roster.fitting(min(size, max(o.Each, 1)), o.request) {
			if o.Nodes > 0 {
				room++
			} else {
				room += v.free
			}
			if room == o.Nodes || o.Nodes == 0 && room >= size {
				return room
			}
		}
	}
	return room
}

// tightestWithRequest is [group.tightest] among the nodes that have a request's resources. It returns the node too.
func (p *pool) tightestWithRequest(g *group, need int, request state.Resources) (id site.NodeID, free int) {
	p.resurvey()
	for least := need; least > 0; least-- {
		for v := range g.roster.fitting(least, request) {
			return v.id, v.free
		}
	}
	return 0, 0
}

// cheapestWithRequest is [pool.cheapest] among the nodes that have the job's processors and memory.
// It looks for the others only once one of them has been chosen.
func (p *pool) cheapestWithRequest(size int, o option) []state.Piece {
	hasEnough := func(piece state.Piece) bool { return p.nodes.at(piece.Node).left.Covers(o.request) }
	pieces := p.cheapest(size, o)
	if !slices.ContainsFunc(pieces, func(piece state.Piece) bool { return !hasEnough(piece) }) {
		return pieces
	}
	p.release(pieces)
	defer p.withhold(slices.DeleteFunc(p.allFree(o), hasEnough))()
	return p.cheapest(size, o)
}
