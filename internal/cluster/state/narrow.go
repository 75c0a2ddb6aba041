package state

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/corridor"
)

// On a sealed site every watt of a loan takes up the corridor's width. If all the accelerators under a cap would need Full,
// and it has ForJobs, the allocations cover ForJobs ÷ Full of any job's need. So the ordinary jobs' needs may come to no more than
//
//	width × Full ÷ (Full − ForJobs)

// WithinCorridor returns that sum for a cap, if the whole site's corridor can lend some watts. forJobs must be under full, and that over 0.
func (s *State) WithinCorridor(limit Cap, lendable, forJobs, full site.Watts) site.Watts {
	width := float64(lendable) * float64(s.Under(limit).Floors) / float64(s.total.Floors)
	return site.Watts(width * float64(full) / float64(full-max(forJobs, 0)))
}

// NarrowestCorridor returns the least bound under which a job can start. Even a card whose least draw is its limit may overshoot.
func (s *State) NarrowestCorridor() site.Watts {
	var overshoot site.Watts
	for node := range s.Nodes(0) {
		floors := site.Watts(node.Hardware.Accelerators) * node.Hardware.Floor
		overshoot += node.Hardware.Cost(floors) - floors + site.Watts(node.Hardware.Accelerators)
	}
	return 2 * overshoot
}

// beyondCorridor refuses a job whose loans the operator's limits on the swing have no width for, even with no other job.
func (s *State) beyondCorridor(d Demand) *Refusal {
	if s.version < V4 || !s.head.Contract.Sealed || d.Protected || d.Accelerators == 0 {
		return nil
	}
	var bounds []corridor.Bound
	for _, limit := range s.Limits() {
		bounds = append(bounds, limit.Bound())
	}
	size, each := site.Watts(d.Accelerators), s.total.LeastFull/site.Watts(s.total.Accelerators)
	// Overshoot takes at most half of a bound that is kept, so most jobs need no look at every node.
	if len(bounds) == 0 || size*each <= s.carriedAlone(corridor.Lendable(bounds, corridor.Narrowest(bounds)/2)) {
		return nil
	}
	narrowest := s.NarrowestCorridor()
	bounds = slices.DeleteFunc(bounds, func(bound corridor.Bound) bool { return bound.Watts < narrowest })
	if len(bounds) == 0 {
		return nil
	}
	for node := range s.Nodes(0) {
		if node.Hardware.Accelerators > 0 {
			each = min(each, s.LeastWatts(&node.Hardware))
		}
	}
	most := s.carriedAlone(corridor.Lendable(bounds, narrowest/2))
	if size*each <= most {
		return nil
	}
	return refuse(NeverFits, "the job needs %d accelerators, and the site's corridor has the width to power %d at %.0f%% of peak even with no other job; "+
		"an operator can widen its limits with `splay swing`, or lower the least level", d.Accelerators, int(most/each), 100*s.head.Least)
}

// carriedAlone returns the most that a job may need above the floors of an empty site, whose corridor can lend some watts.
func (s *State) carriedAlone(lendable site.Watts) site.Watts {
	under := func(limit Cap, watts site.Watts) site.Watts {
		tally := s.Under(limit)
		if watts == 0 || watts-tally.Floors >= tally.LeastFull || tally.LeastFull <= 0 {
			return tally.LeastFull
		}
		return s.WithinCorridor(limit, lendable, watts-tally.Floors, tally.LeastFull)
	}
	var feeders site.Watts
	for id := range s.feeders {
		feeders += under(Cap(id), s.head.Book.Feeders[id].Cap)
	}
	return min(feeders, under(WholeSite, s.head.Book.Cap))
}
