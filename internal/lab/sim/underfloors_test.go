package sim

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
)

// Each feeder has three nodes with floors of 4.8 kW, which draw 2.4 kW while they are idle. The second has room for three jobs.
func TestNoJobStartsOnIdleNodesWattsUnderACapBelowTheFloors(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]state.Command{
		"a cap":         {SetCap: &state.SetCap{Feeder: new(site.FeederID(0)), Watts: 14_000, Sheds: true}},
		"a curtailment": {Curtail: &state.Curtail{Scope: curtail.OnFeeder(0), Intervals: []state.Interval{{Watts: 14_000}}}},
	} {
		w := begin(t, 10, `{"duration_s": 80,
			"site": {"cap_w": 100000, "swing_w": 1e6, "swing_seal": "off", "nodes": 6, "feeders": 2, "accelerators_per_node": 8, "node_idle_w": 2400},
			"jobs": [{"name": "a", "count": 4, "accelerators": 8, "submit_s": 20, "duty": 0.99, "exchange_w": 1500}]}`)
		w.Propose(cut, func(state.Result) {})
		w.RunUntil(60 * time.Second)
		limits := w.meanLimits()
		for job, limit := range limits {
			if limit < 950 {
				t.Errorf("under %s, job %d has a mean limit of %.0f W", name, job, limit)
			}
		}
		if len(limits) < 3 {
			t.Errorf("under %s, only %d jobs run", name, len(limits))
		}
	}
}
