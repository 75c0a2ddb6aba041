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
	sums, missing := make([]site.Watts, len(tallies)), make([]int, len(tallies))
	for id, tally := range tallies {
		missing[id] = tally.Nodes
		if id < len(heard) {
			missing[id] -= heard[id].Nodes
		}
	}
	if !slices.ContainsFunc(missing, func(count int) bool { return count > 0 }) {
		return sums
	}
	left, nodes := slices.Clone(missing), make([][]site.Watts, len(tallies))
	for node := range replicated.Nodes(0) {
		switch id := node.Feeder; {
		case left[id] <= 0:
		case node.Off || node.Stopped || !replicated.Covered(node):
			sums[id] += replicated.Unleased(node)
			left[id]--
		default:
			nodes[id] = append(nodes[id], replicated.Unleased(node))
		}
	}
	for id, count := range left {
		if missing[id] <= 0 {
			continue
		}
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
