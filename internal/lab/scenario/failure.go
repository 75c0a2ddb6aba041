package scenario

import (
	"slices"

	"splay/internal/cluster/state"
)

// HitsJob reports whether the action is a fault of one job, wherever that runs.
func (a Action) HitsJob() bool { return a == Crash || a == Hang || a == LoseNode }

// JobFault is an event whose action [Action.HitsJob].
type JobFault struct {
	Do    Action
	Group string // which has one job
	// Pick is a random number that chooses the rank which crashes, or whose node is lost.
	Pick uint32
}

// recovery checks the fields that say how a group's jobs meet a failure.
func (c *checker) recovery(g *Group) {
	c.within("setup_s", g.SetupS, 0, MaxDurationS)
	c.within("checkpoint_s", g.CheckpointS, 0, maxSpanS)
	c.within("retries", float64(g.Retries), 0, state.MaxRetries)
	c.within("spares", float64(g.Spares), 0, MaxNodes)
	if g.StallAfterS != 0 {
		c.within("stall_after_s", g.StallAfterS, state.MinStallAfter.Seconds(), maxSpanS)
	}
}

func (s *Scenario) checkJobFault(c *checker, e *Event) {
	if !e.Do.HitsJob() {
		return
	}
	several := slices.ContainsFunc(s.Groups, func(g Group) bool { return g.Name == e.Group && g.Count > 1 })
	c.need(!several, "group", "%s takes a group of one job, and %.40q has more", e.Do, e.Group)
	c.need(e.Do == LoseNode || e.ForS == 0, "for_s", "a %s lasts until the job's attempt is ended, and cannot be undone", e.Do)
}
