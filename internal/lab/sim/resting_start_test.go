package sim

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
)

// A round trip of 200 ms has the feeder rest, and an equal share is 850 W.
func TestAJobThatStartsOnASlowNetworkHasTheLeastLevel(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		slowFor              int
		protected, mustStart bool
	}{{100, false, false}, {100, true, true}, {25, false, true}} {
		limits := begin(t, 40, `{"duration_s": 60, "site": {"cap_w": 27200, "swing_w": 1000000, "swing_seal": "off", "nodes": 4, "accelerators_per_node": 8},
			"jobs": [{"name": "a", "count": 1, "accelerators": %d, "protected": %t, "submit_s": 20, "duty": 0.99, "exchange_w": 1500}],
			"events": [{"at_s": 5, "do": "set_network", "delay_ms": 100, "jitter_ms": 0.2, "loss": 0, "for_s": %d}]}`,
			map[bool]int{false: 8, true: 2}[c.protected], c.protected, c.slowFor).meanLimits()
		if limit, started := limits[1]; started && limit < 900 || c.mustStart && !started {
			t.Errorf("with %+v, the job's mean limit is %.0f W", c, limit)
		}
	}
}

// An even slice of the rack is 850 W for each accelerator.
func TestAJobBesideNodesThatAreOffHasTheLeastLevel(t *testing.T) {
	t.Parallel()
	w := begin(t, 5, `{"duration_s": 60, "site": {"cap_w": 100000, "swing_w": 1000000, "swing_seal": "off", "nodes": 4, "accelerators_per_node": 8,
			"wiring": [{"name": "rack", "nodes": 4, "hard_w": 27200}]},
		"jobs": [{"name": "a", "count": 2, "accelerators": 8, "submit_s": 20, "duty": 0.99, "exchange_w": 1500}]}`)
	w.Hit(scenario.PowerOff, NodeProcess(2), NodeProcess(3))
	w.RunUntil(10 * time.Second)
	for _, id := range []site.NodeID{3, 4} {
		w.Propose(state.Command{Down: &state.Down{Node: id}}, func(state.Result) {})
	}
	w.RunUntil(30 * time.Second)
	if limits := w.meanLimits(); limits[1] < 950 || limits[2] < 950 {
		t.Errorf("the jobs' mean limits are %.0f and %.0f W", limits[1], limits[2])
	}
}
