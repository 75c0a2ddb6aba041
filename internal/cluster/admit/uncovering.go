package admit

import (
	"fmt"
	"maps"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// The invariant of this file is that on any site
//
//	A job starts only if the needs of all jobs then fit beside the silent nodes' peaks, or in the place of jobs that needed as much.
//
// With three nodes that each need 3.2 kW and have peaks of 7.2 kW, under a cap of 6.5 kW, all above their floors:
//
//	two jobs run, and one's node falls silent    its peak alone passes the cap
//	an urgent job comes                          it preempts the other job, and starts once that has gone
//	the urgent job ends                          no job starts until the node is heard or declared off

// KeptFromStarts returns all that each cap keeps for silent nodes from a job that takes no other's place.
func (a *Admitter) KeptFromStarts() state.Load {
	kept := maps.Clone(a.KeptForSilent())
	for limit, watts := range a.silent().uncovering {
		kept[limit] += watts
	}
	return kept
}

// SilentPeaks returns what each cap keeps from another scheduler's starts, beyond [Admitter.KeptForSilent]. It leaves out a cap that
// the peaks alone fill. No wait could prove that cap, and the other scheduler's whole queue would stand still with nobody to refuse it.
func (a *Admitter) SilentPeaks() state.Load {
	kept := maps.Clone(a.silent().uncovering)
	maps.DeleteFunc(kept, func(limit state.Cap, _ site.Watts) bool { return !a.leaveRoom(limit, a.silent().peaks[limit]) })
	return kept
}

// replaces reports whether a queued job may start in the place of others, where it could not beside them.
func (a *Admitter) replaces(e entry) bool { return len(a.silent().uncovering) > 0 && a.urgent(e) }

// replaceable returns the watts under a cap that a job which replaces others has beyond the headroom. Until its victims
// have gone, those only bring the headroom up to nothing, so that they must free all that it needs.
func (r *round) replaceable(w want, limit state.Cap) site.Watts {
	watts := r.silent().uncovering[limit]
	if watts == 0 || r.holding[w.job.ID] || !w.needsVictims && r.victimsGone(w.job) {
		return watts
	}
	return min(watts, r.overspent[limit])
}

// victimsGone reports whether a job has preempted others, and all of those have ended or are taken to have.
func (r *round) victimsGone(job *state.Job) bool {
	if !r.hasPreempted(r.entry(job)) {
		return false
	}
	for stopping := range r.state.Jobs(state.Stopping) {
		if stopping.PreemptedFor() == job.ID && r.heard(stopping) && r.gone[stopping.ID] == 0 {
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
