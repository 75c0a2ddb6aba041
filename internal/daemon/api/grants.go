package api

import (
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// grantReads is how often a page of grants is read in hope of one that fits the caps.
const grantReads = 4

// pageWithinCaps returns a page of grants that fits the caps in force, or is marked stale. Nodes confirm
// at different instants, so watts that move during a read can show at both the giver and the taker.
func pageWithinCaps(read func() (*pb.ListGrantsResponse, *lease.Book, error)) (*pb.ListGrantsResponse, error) {
	for reads := 1; ; reads++ {
		began := time.Now()
		page, caps, err := read()
		if err != nil || page.GetFreshness().GetStale() || withinCaps(page.GetGrants(), caps) {
			return page, err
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
