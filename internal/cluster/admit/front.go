package admit

import (
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// AwaitsPower returns the front job if only watts or the ramp were in its way in the last plan, or else nil.
// It needs about so many watts above its floors, and paced says that it was the ramp.
func (a *Admitter) AwaitsPower() (job *state.Job, need site.Watts, paced bool) {
	job = a.state.Job(a.front.id)
	if job == nil || job.State != state.Queued || a.front.obstacle != watts && a.front.obstacle != ramp {
		return nil, 0, false
	}
	var each site.Watts
	for _, o := range a.pool.options(a.state, job.Demand()) {
		for _, g := range o.groups {
			each = max(each, g.each)
		}
	}
	return job, site.Watts(job.Accelerators) * each, a.front.obstacle == ramp
}
