package reserve

import (
	"maps"
	"slices"

	"splay/internal/cluster/state"
)

// unlending returns a feeder that cannot make a loan which a gang would need. One node of each cell stands for those that it may get there.
func (r *round) unlending(claim *Claim, chosen choice) (feeder state.Cap, found bool) {
	if r.AwaitsLoans == nil {
		return 0, false
	}
	nodes := slices.Sorted(maps.Keys(claim.Nodes))
	for _, c := range chosen.cells {
		if len(r.stocksOf(claim.Allowed)[c.index].all) > 0 {
			nodes = append(nodes, c.like.ID)
		}
	}
	for _, id := range nodes {
		if node := r.state.Node(id); node != nil && r.AwaitsLoans(node) {
			return state.Cap(node.Feeder), true
		}
	}
	return 0, false
}
