package state

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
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
func (s *State) NarrowestCorridor() site.Watts { return 2 * s.total.overshoot }

// overshootAtFloor returns by how much a node's accelerators may pass their floors, with a watt each for rounding.
func overshootAtFloor(h *site.Hardware) site.Watts {
	floors := site.Watts(h.Accelerators) * h.Floor
	return h.Cost(floors) - floors + site.Watts(h.Accelerators)
}

// beyondCorridor refuses a job whose loans the operator's limits on the swing have no width for, even with no other job.
func (s *State) beyondCorridor(d Demand) *Refusal {
	if s.version < V4 || !s.head.Contract.Sealed || d.Protected || d.Accelerators == 0 {
		return nil
	}
	var widths []corridor.Bound
	for _, limit := range s.Limits() {
		widths = append(widths, limit.Bound())
	}
	// Overshoot takes at most half of a bound that is kept, and most jobs fit even then.
	if len(widths) == 0 || s.carries(d, s.carriedAlone(corridor.Lendable(widths, corridor.Narrowest(widths)/2))) {
		return nil
	}
	narrowest := s.NarrowestCorridor()
	widths = slices.DeleteFunc(widths, func(bound corridor.Bound) bool { return bound.Watts < narrowest })
	if len(widths) == 0 {
		return nil
	}
	carried := s.carriedAlone(corridor.Lendable(widths, narrowest/2))
	if s.carries(d, carried) || !s.carries(d, s.whenEmptyAndSound(nil)) {
		return nil
	}
	carried.Lots = s.supply(d.Allows).Lots
	if _, short := carried.fill(d.Accelerators); short > 0 {
		return refuse(NeverFits, "the job needs %d accelerators, and the site's corridor has the width to power %d at %.0f%% of peak even with no other job; "+
			"an operator can widen its limits with `splay swing`, or lower the least level", d.Accelerators, d.Accelerators-short, 100*s.head.Least)
	}
	return refuse(NeverFits, "the job needs %d accelerators, and the site's corridor lacks the width to power them in that shape at %.0f%% of peak "+
		"even with no other job; --split takes any, or an operator can widen its limits with `splay swing`", d.Accelerators, 100*s.head.Least)
}

// refusedAtOnce is [State.NeverFits] for a submission. Under a budget alone, an automatic seal comes and goes with the jobs,
// so only one that would seal even a full site is refused for the corridor. Another has its [MisfitGrace].
func (s *State) refusedAtOnce(d Demand) *Refusal {
	refusal, contract := s.NeverFits(d), s.head.Contract
	passing := contract.Sealed && contract.Sealing == SealAuto && len(contract.Limits) == 0 && 2*d.Accelerators < s.total.Accelerators
	if refusal == nil || !passing {
		return refusal
	}
	unsealed := *s
	unsealed.head.Contract.Sealed = false
	return unsealed.NeverFits(d)
}

// carries reports whether the watts of a supply could power a job in its shape, on the nodes that it could use.
func (s *State) carries(d Demand, watts Supply) bool {
	layouts := []Layout{{}}
	if d.Shape == Even {
		layouts = s.Layouts(d)
	}
	listed, _ := s.NodesIn(d.NodeList)
	return slices.ContainsFunc(layouts, func(layout Layout) bool {
		d := d
		if len(listed) < layout.Nodes { // it takes others too
			d.NodeList = ""
		}
		packs := func(lots []Lot) bool {
			watts.Lots = lots
			return watts.Pack(d.Accelerators, layout) != nil
		}
		if d.Within == NoTier || d.SegmentOf(layout.Nodes) != layout.Nodes {
			return packs(s.lotsFor(d, layout, 0))
		}
		for kinds := range s.domainsFor(d, d.Within) {
			if packs(s.lotsOf(kinds, d, layout, 0)) {
				return true
			}
		}
		return false
	})
}

// carriedAlone returns the most that a job may need above the floors of an empty site, whose corridor can lend some watts.
func (s *State) carriedAlone(lendable site.Watts) Supply {
	under := func(limit Cap) site.Watts {
		forJobs, full := s.Bound(limit).Room(bounds.ForJobs), s.Under(limit).LeastFull
		if forJobs >= full || full <= 0 {
			return full
		}
		return s.WithinCorridor(limit, lendable, forJobs, full)
	}
	carried := Supply{Site: under(WholeSite), Feeders: make([]site.Watts, len(s.feeders))}
	for id := range s.feeders {
		carried.Feeders[id] = under(Cap(id))
	}
	return carried
}
