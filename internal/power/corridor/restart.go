package corridor

import (
	"slices"

	"splay/internal/base/site"
)

// A giant that is about to restart in place leaves its least draws where they are, and no other job takes the room that
// it needs to open its accelerators again. If they fell, the fall would use up
// the ledger's room, and the next attempt could not rise again until that had passed out of the window:
//
//	0 s  a giant stops, and its least draws fall by most of what the shortest window allows
//	2 s  its next attempt is placed, and waits
//	7 s  the low point leaves the window, and the attempt begins, at lower limits than it had
//
// This is only a proposal, so the bounds do not rest on it. A new keeper knows of no last jobs, and lets the least draws fall.

// roomToRestart returns what the bridged giants will add to the upper sum, and have not been given in this plan.
func (p *planner) roomToRestart() site.Watts {
	return p.sum(func(it *item) site.Watts {
		waits := it.Job != 0 && !it.Open && it.job.warmTo < 2*fullLevel && slices.Contains(p.bridged, it.Job)
		if !it.kept && !waits {
			return 0
		}
		return it.opening(it.firm, it.hw)
	})
}

// giantOpens reports whether a bridged giant waits for some of its accelerators. No limit rises meanwhile, because its nodes
// call between two plans, and the first would take a rise that no plan had counted out of the room for the last.
func (p *planner) giantOpens() bool {
	return slices.ContainsFunc(p.bridged, func(id site.JobID) bool { return p.jobs[id] != nil && p.jobs[id].waits })
}

// noteJobs records which job each of the node's accelerators has, if it has any.
func (m *member) noteJobs() {
	if len(m.lastJobs) != m.Hardware.Accelerators {
		m.lastJobs = make([]site.JobID, m.Hardware.Accelerators)
	}
	for i := range m.report.Groups {
		group := &m.report.Groups[i]
		for slot := range group.Slots.All {
			if group.Job != 0 && slot < len(m.lastJobs) {
				m.lastJobs[slot] = group.Job
			}
		}
	}
}

// keptFor reports whether one of some jobs has left any accelerator of an idle group.
func (m *member) keptFor(jobs []site.JobID, group *Group) bool {
	if len(jobs) == 0 || group.Job != 0 {
		return false
	}
	for slot := range group.Slots.All {
		if slot < len(m.lastJobs) && slices.Contains(jobs, m.lastJobs[slot]) {
			return true
		}
	}
	return false
}
