package faults

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
)

// Every cap that is in force holds while curtailments step it, and while protected jobs change the allocations.
func TestCurtailedSearch(t *testing.T) {
	searchSome(t, (*seeds+1)/2, []string{"lapses", "caps lowered", "curtailments"}, func(t *trial) { t.curtailing, t.rated = true, t.random.IntN(3) == 0 })
}

func (t *trial) curtail(span time.Duration) {
	if len(t.newest.State.Limits()) > 0 { // a swing budget would make the ramp outlast the trial
		return
	}
	floors := float64(t.scenario.Floors())
	watts := floors + (t.scenario.Site.CapW-floors)*pick(t, 0.05, 0.3, 0.7)
	order := &state.Curtail{Ramp: pick(t, 0, time.Second, 3*time.Second), Key: t.key()}
	if t.random.IntN(3) == 0 {
		order.Scope, watts = curtail.OnFeeder(t.scenario.Feeder(t.node())), watts/float64(t.scenario.Site.Feeders)
	}
	order.Intervals = []state.Interval{{Watts: site.Watts(watts * pick(t, 1, 1, 0.5)), In: pick(t, 0, order.Ramp, 5*time.Second), For: max(span, ms)}}
	t.say("  %v to %v", order.Scope, order.Intervals[0])
	t.Propose(state.Command{Curtail: order}, func(result state.Result) {
		if result.Refusal == nil {
			t.tally["curtailments"]++
		}
	})
}
