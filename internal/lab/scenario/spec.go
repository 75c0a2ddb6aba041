package scenario

import (
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// Spec returns all that the controllers are told of the job.
func (j *Job) Spec() state.Spec {
	g := j.Group
	spec := state.Spec{Name: j.Name, User: g.User, Priority: g.Priority, Preemptible: g.Preemptible, Protected: g.Protected, Accelerators: g.Accelerators, Shape: state.Split}
	spec.PowerLevel = site.Watts(g.PowerLevelW)
	spec.Retries = g.Retries
	spec.Spares = g.Spares
	spec.StallAfter = Seconds(g.StallAfterS)
	if g.Even {
		spec.Shape = state.Even
	}
	return spec
}
