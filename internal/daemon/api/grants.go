package api

import (
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/lease"
)

// grantReads is how often a page of grants is read in hope of one that fits the caps.
const grantReads = 4

// pageWithinCaps returns a page of grants that fits the caps and named limits in force, or is marked stale. Nodes confirm
// at different instants, so watts that move during a read can show at both the giver and the taker.
func pageWithinCaps(read func() (*pb.ListGrantsResponse, *state.State, error)) (*pb.ListGrantsResponse, error) {
	for reads := 1; ; reads++ {
		began := time.Now()
		page, replicated, err := read()
		if err != nil || page.GetFreshness().GetStale() {
			return page, err
		}
		if withinCaps(page.GetGrants(), replicated.Book()) && withinLimits(page.GetGrants(), replicated) {
			return page, nil
		}
		if f := page.GetFreshness(); reads == grantReads {
			f.Stale, f.AgeS, f.Reason = true, new(time.Since(began).Seconds()), "watts moved between nodes during the read, so some are counted twice"
			return page, nil
		}
	}
}

func withinCaps(grants []*pb.Grant, caps *lease.Book) bool {
	var total site.Watts
	feeders := make([]site.Watts, len(caps.Feeders))
	for _, grant := range grants {
		watts, id := site.Watts(grant.GetWatts()), grant.GetFeeder()
		total += watts
		if feeders[id] += watts; caps.Feeders[id].InForce != 0 && feeders[id] > caps.Feeders[id].InForce {
			return false
		}
	}
	return total <= caps.InForce
}

// withinLimits reports whether each named limit has room for its part of some grants beside its other load, as the sources now are.
func withinLimits(grants []*pb.Grant, replicated *state.State) bool {
	tree, inForce := replicated.Tree(), replicated.Division().InForce
	if len(inForce) == 0 {
		return true
	}
	racks, above := map[int]site.Watts{}, map[int]bool{}
	for _, grant := range grants {
		if rack := replicated.RackOf(grant.GetNodeName()); rack != nil {
			i, _ := tree.Find(rack.Name)
			racks[i] += site.Watts(grant.GetWatts())
		}
	}
	for rack := range racks {
		for _, limit := range tree.Above(rack) {
			above[limit] = true
		}
	}
	for limit := range above {
		load := tree.Load(limit, func(i int) site.Watts { return racks[i] + tree.Elements[i].Other })
		metered := replicated.OtherLoad(limit) - tree.Other(limit)
		if inForce[limit] != 0 && load+metered > inForce[limit] {
			return false
		}
	}
	return true
}
