package admit

import (
	"fmt"
	"maps"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A job that runs keeps an equal share, whatever the silent nodes may draw. So a start can leave their peaks uncovered although
// it has the least level: where an equal share is over that level, and where the peaks alone fill the cap. The invariant of this file is
//
//	No start adds to what a cap is passed by if its silent nodes draw their peaks.
//
// With four nodes that have peaks of 10 kW and need 3 kW, all above their floors, and one of them silent:
//
//	under a cap of 24 kW    an equal share is 6 kW, so two jobs fit the 14 kW that are left, and a third waits
//	under a cap of 8 kW     no job starts until the node is heard or declared off
//
// An urgent job may still take the place of those that it preempts, since it then draws their watts.

// uncovering returns how much more of a cap's headroom must stay unspent for that, beyond what is kept of it already.
func (a *Admitter) uncovering(limit state.Cap, s silence, beyondNeeds site.Watts) site.Watts {
	if _, named := limit.Pool(); named {
		return 0
	}
	unspent, tally := s.peaks, a.state.Under(limit)
	if !a.equalIsShort(limit, s) {
		// The headroom counts each accelerator at its need, which is only a part of the equal share that it gets.
		room, weight := a.forJobs(limit)-tally.Protected, tally.Weights-tally.Protected
		if room <= 0 || room+tally.Suspect >= weight {
			return 0
		}
		part := float64(tally.LeastFull) / float64(tally.Weights) * float64(weight) / float64(room)
		unspent = room - site.Watts(min(part, 1)*float64(room-s.peaks))
	}
	return max(unspent-s.needs-beyondNeeds, 0)
}

// keptFromStarts returns all that each cap keeps for silent nodes from a job that takes no other's place.
func (a *Admitter) keptFromStarts() state.Load {
	kept := maps.Clone(a.KeptForSilent())
	for limit, watts := range a.silent().uncovering {
		kept[limit] += watts
	}
	return kept
}

// replaces reports whether a queued job may start in the place of others, where it could not beside them.
func (a *Admitter) replaces(e entry) bool { return len(a.silent().uncovering) > 0 && a.urgent(e) }

// replaceable returns the watts under a cap that a job which replaces others has beyond the headroom. Until its victims
// have gone, those only bring the headroom up to nothing, so that they must free all that it needs.
func (r *round) replaceable(w want, limit state.Cap) site.Watts {
	watts := r.silent().uncovering[limit]
	if watts == 0 || r.victimsGone(w.job) {
		return watts
	}
	return min(watts, r.overspent[limit])
}

func (r *round) victimsGone(job *state.Job) bool {
	if !r.hasPreempted(r.entry(job)) {
		return false
	}
	for stopping := range r.state.Jobs(state.Stopping) {
		if stopping.PreemptedFor() == job.ID {
			return false
		}
	}
	return true
}

// overspending returns by how much the headroom is under nothing, for each cap that keeps some of it unspent.
func (a *Admitter) overspending() state.Load {
	load := maps.Clone(a.silent().uncovering)
	for limit := range load {
		load[limit] = max(-*a.pool.headroomUnder(limit), 0)
	}
	return load
}

// uncovers reports whether a job would leave silent nodes' peaks uncovered even if every other ended.
func (a *Admitter) uncovers(e entry, d state.Demand) bool {
	if len(a.silent().uncovering) == 0 || !borrows(d) || a.replaces(e) {
		return false
	}
	return !a.couldPowerBeside(a.silent().uncovering, d, a.pool.options(a.state, d), nil)
}

func (a *Admitter) whyUncovers(d state.Demand) string {
	return fmt.Sprintf("power: it needs %d accelerators, and the caps have no room for them%s", d.Accelerators, a.besideSilent())
}
