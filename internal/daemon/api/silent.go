package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/telemetry"
)

// unheard is what some nodes that are not heard are taken to draw.
type unheard struct {
	floors site.Watts
	most   site.Watts // with their allocations
}

// silentNodes sums up, by feeder, the nodes that are missing from its telemetry. Telemetry says
// only how many nodes it covers, so those that may draw most are taken to be missing.
func silentNodes(replicated *state.State, heard []telemetry.Feeder) []unheard {
	tallies, pages := replicated.Feeders(), replicated.Book().Feeders
	sums, missing := make([]unheard, len(tallies)), map[site.FeederID]int{}
	for id, tally := range tallies {
		if id >= len(heard) || heard[id].Nodes == 0 {
			sums[id] = unheard{tally.Floors, tally.Floors + pages[id].Allocated()}
		} else if heard[id].Nodes < tally.Nodes {
			missing[site.FeederID(id)] = tally.Nodes - heard[id].Nodes
		}
	}
	if len(missing) == 0 {
		return sums
	}
	nodes := make([][]unheard, len(tallies))
	for node := range replicated.Nodes(0) {
		floor, allocation := node.Reserved(), pages[node.Feeder].Highest.Of(node.Weight())
		nodes[node.Feeder] = append(nodes[node.Feeder], unheard{floor, floor + allocation})
	}
	for id, count := range missing {
		slices.SortFunc(nodes[id], func(a, b unheard) int { return cmp.Compare(b.most, a.most) })
		for _, node := range nodes[id][:count] {
			sums[id].floors += node.floors
			sums[id].most += node.most
		}
	}
	return sums
}

// remarkPatience is how long the answer to an order waits for a remark on it.
const remarkPatience = 200 * time.Millisecond

// takenOnTrust returns what the silent nodes of a feeder may draw, or with none those of the site. It is nil if the leader cannot say.
func (s *service) takenOnTrust(ctx context.Context, feeder *uint32) *float64 {
	ctx, cancel := context.WithTimeout(ctx, remarkPatience)
	defer cancel()
	now, _ := s.GetSite(ctx, &pb.GetSiteRequest{}) // the order stands all the same
	if now.GetTelemetry() == nil {
		return nil
	}
	return new(now.SilentFloors(feeder))
}
