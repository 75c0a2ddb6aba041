package admit

import (
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// protectTries is how many placements are tried for a protected job in one go.
const protectTries = 8

// protect takes the watts that a protected job needs beyond the least level, or with sign -1 gives them back.
func (r *round) protect(w want, pieces []state.Piece, sign site.Watts) {
	for i := 0; w.protected && i < len(pieces); i++ {
		if node := r.state.Node(pieces[i].Node); node != nil {
			beyond := r.state.StartNeed(&node.Hardware, true) - r.state.LeastWatts(&node.Hardware)
			r.pool.spend(node.ID, sign*site.Watts(pieces[i].Slots.Count())*beyond, unchanged)
		}
	}
}

// placeProtected is [round.place] for a protected job. The search counts the least level, so the feeders and
// the nodes that turn out to lack the rest are left out of the next try.
func (r *round) placeProtected(w want, mostNodes int) ([]state.Piece, obstacle) {
	for try := range protectTries {
		pieces, obstacle := r.pool.place(w.size, w.options, mostNodes)
		if obstacle != none && try == 0 {
			return nil, obstacle
		}
		if obstacle != none {
			break
		}
		r.protect(w, pieces, +1)
		siteIsShort, closed := r.pool.headroom < 0, fence{}
		var short []site.NodeID
		for _, piece := range pieces {
			if r.pool.feeders[r.pool.nodes[piece.Node].group.feeder].headroom < 0 || r.pool.limits.overdrawn(piece.Node) {
				short = append(short, piece.Node)
			}
		}
		if !siteIsShort && len(short) == 0 {
			return pieces, none
		}
		for _, g := range w.groups() {
			closed[g] = r.pool.feeders[g.feeder].headroom < 0
		}
		r.unplace(w, pieces)
		if siteIsShort {
			break
		}
		w = w.outside(closed)
		defer r.pool.withhold(wholeNodes(short))()
	}
	return nil, watts
}

// overdrawn reports whether some limit above a node lacks watts. A protected job can fill one that the least level never could.
func (l *limits) overdrawn(id site.NodeID) bool {
	for above := range l.above(id) {
		if above.headroom < 0 {
			return true
		}
	}
	return false
}
