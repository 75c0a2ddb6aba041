package api

import (
	"context"
	"slices"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/telemetry"
)

// silentFloors returns, by feeder, the most that the nodes missing from its telemetry can draw. A node with no
// lease is at its floor. Telemetry says only how many nodes it covers, so the highest floors are taken to be missing.
func silentFloors(replicated *state.State, heard []telemetry.Feeder) []site.Watts {
	tallies := replicated.Feeders()
	sums, missing := make([]site.Watts, len(tallies)), map[site.FeederID]int{}
	for id, tally := range tallies {
		if id >= len(heard) || heard[id].Nodes == 0 {
			sums[id] = tally.Floors
		} else if heard[id].Nodes < tally.Nodes {
			missing[site.FeederID(id)] = tally.Nodes - heard[id].Nodes
		}
	}
	if len(missing) == 0 {
		return sums
	}
	floors := make([][]site.Watts, len(tallies))
	for node := range replicated.Nodes(0) {
		floors[node.Feeder] = append(floors[node.Feeder], node.Reserved())
	}
	for id, count := range missing {
		slices.Sort(floors[id])
		for _, floor := range floors[id][len(floors[id])-count:] {
			sums[id] += floor
		}
	}
	return sums
}

// remarkPatience is how long the answer to an order waits for a remark on it.
const remarkPatience = 200 * time.Millisecond

// takenOnTrust returns the floors of the silent nodes of a feeder, or with none of the site. It is nil if the leader cannot say.
func (s *service) takenOnTrust(ctx context.Context, feeder *uint32) *float64 {
	ctx, cancel := context.WithTimeout(ctx, remarkPatience)
	defer cancel()
	now, _ := s.GetSite(ctx, &pb.GetSiteRequest{}) // the order stands all the same
	if now.GetTelemetry() == nil {
		return nil
	}
	return new(now.SilentFloors(feeder))
}
