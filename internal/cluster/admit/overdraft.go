package admit

import (
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// Under a cap that a cut has left short, an urgent job's victims free only what the job itself needs: see [state.Baseline].

// overdraftOf returns by how much a queued job may pass each short cap. Until the job has preempted others,
// that only brings the headroom up to nothing, so its victims must free all that it needs.
func (r *round) overdraftOf(e entry) state.Load {
	if e.size == 0 || !r.urgent(e) {
		return nil
	}
	if !r.shortKnown {
		r.short = r.state.ShortBaselines()
		r.shortKnown = true
	}
	return r.state.Overdraft(r.state.Job(e.id), r.short)
}

// overdraw adds a job's overdraft to the headroom, and returns a function that undoes it.
func (r *round) overdraw(w want) (undo func()) {
	add := func(sign site.Watts) {
		for limit, watts := range w.overdraft {
			switch pool, named := limit.Pool(); {
			case named:
				r.pool.limits.of(pool).headroom += sign * watts
			case limit == state.WholeSite || int(limit) < len(r.pool.feeders):
				*r.pool.headroomUnder(limit) += sign * watts
			}
		}
	}
	add(+1)
	return func() { add(-1) }
}
