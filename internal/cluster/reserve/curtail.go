package reserve

import (
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// The caps count an idle accelerator at its floor, and know nothing of what is to come. So a claim is also weighed against
// the curtailments, as a job of splay's own queue is. Otherwise a gang that is shed ahead of one would return at once.

// overCurtailment reports whether some curtailment could not be met with a gang running, beside those that are reserved for.
// raises returns by how much the gang might raise the lowest draw beneath a scope.
func (r *round) overCurtailment(claim *Claim, raises func(*state.Beneath) site.Watts) bool {
	if r.Curtailments == nil || claim.Started || claim.Probe && len(claim.Nodes)+claim.PerNode == 0 {
		return false
	}
	if r.curtailments == nil {
		r.curtailments = r.Curtailments()
	}
	for beneath, room := range r.curtailments.RoomForOthers(claim.Sheddable, claim.TimeLimit) {
		if own := raises(beneath); own > 0 && own+r.reservedRaise(beneath) > room {
			return true
		}
	}
	return false
}

// raise returns the most by which a job on so many of a cell's accelerators raises the lowest draw beneath a scope.
func (r *round) raise(c *cell, beneath *state.Beneath, count int) site.Watts {
	return r.state.Borne(c.like, beneath, site.Watts(count)*c.raises)
}

// reservedRaise is the same for all the accelerators that are reserved and do not run yet.
func (r *round) reservedRaise(beneath *state.Beneath) (sum site.Watts) {
	s, worst := r.surveyed(), map[Pool]site.Watts{}
	for _, c := range s.cells {
		sum += r.raise(c, beneath, c.promised)
		for _, pool := range []Pool{c.Pool, {Feeder: state.WholeSite}} {
			worst[pool] = max(worst[pool], r.raise(c, beneath, s.unplaced[pool]))
		}
	}
	for _, watts := range worst {
		sum += watts
	}
	return sum
}

// curtailsPlaced is [round.overCurtailment] for a claim that names its nodes.
func (r *round) curtailsPlaced(claim *Claim) bool {
	return r.overCurtailment(claim, func(beneath *state.Beneath) (sum site.Watts) {
		for id, count := range claim.Nodes {
			if c := r.surveyed().of[id]; c != nil {
				sum += r.raise(c, beneath, min(count, r.state.Node(id).Hardware.Accelerators))
			}
		}
		return sum
	})
}

// curtails is [round.overCurtailment] for a gang that may land anywhere in a choice's cells.
func (o outlook) curtails(chosen choice) bool {
	return o.overCurtailment(o.claim, func(beneath *state.Beneath) site.Watts {
		var everywhere, whole site.Watts
		there := o.among(chosen.cells)
		for _, c := range chosen.cells {
			takes := there.takes(c)
			if chosen.division != nil {
				takes = chosen.division[c.index]
			}
			everywhere += o.raise(c, beneath, takes)
			whole = max(whole, o.raise(c, beneath, o.needs))
		}
		return min(everywhere, whole)
	})
}
