package state

import (
	"slices"

	"splay/internal/base/site"
)

// Redate is for a simulated site's first state, whose jobs were started in the past to put them beyond the ramp.
// It makes every date that a user sees of them the founding's.
func (s *State) Redate(founding site.Time) {
	for _, job := range slices.Collect(s.Jobs(Running)) {
		next := *job
		next.Submitted, next.Begun, next.Events = founding, founding, slices.Clone(job.Events)
		for i := range next.Events {
			next.Events[i].At = founding
		}
		s.putJob(job, &next)
	}
}
