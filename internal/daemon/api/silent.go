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

// silentNodes sums up, by feeder, what the nodes that are missing from its telemetry may draw. Telemetry says only how many nodes it covers,
// so those that are off, stopped or waiting for their floors are taken to be missing, and then those that may draw most.
func silentNodes(replicated *state.State, heard []telemetry.Feeder) []site.Watts {
	tallies, pages := replicated.Feeders(), replicated.Book().Feeders
	sums, missing := make([]site.Watts, len(tallies)), map[site.FeederID]int{}
	for id, tally := range tallies {
		count := tally.Nodes
		if id < len(heard) {
			count -= heard[id].Nodes
		}
		if count > 0 {
			missing[site.FeederID(id)] = count
		}
	}
	if len(missing) == 0 {
		return sums
	}
	nodes := make([][]site.Watts, len(tallies))
	for node := range replicated.Nodes(0) {
		most := replicated.Unleased(node)
		if (node.Off || node.Stopped || !replicated.Covered(node)) && missing[node.Feeder] > 0 {
			sums[node.Feeder] += most
			missing[node.Feeder]--
			continue
		}
		nodes[node.Feeder] = append(nodes[node.Feeder], most)
	}
	for id, count := range missing {
		slices.SortFunc(nodes[id], func(a, b site.Watts) int { return cmp.Compare(b, a) })
		for _, most := range nodes[id][:count] {
			sums[id] += most
		}
		sums[id] = min(sums[id], tallies[id].Always()+replicated.Book().Unleased(&pages[id]))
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
