package api

import (
	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
)

// imposedLimits sums up the limits that were set out of band, or returns nil if there are none.
func imposedLimits(replicated *state.State) *pb.ImposedLimits {
	if replicated.Total().Imposed == 0 {
		return nil
	}
	var sum pb.ImposedLimits
	for node := range replicated.Nodes(0) {
		if node.ImposedOn == 0 {
			continue
		}
		if sum.GetNodes() == 0 || float64(node.Imposed) < sum.GetLowestW() {
			sum.LowestW, sum.LowestNode = float64(node.Imposed), node.Name
		}
		sum.Nodes++
	}
	return &sum
}
