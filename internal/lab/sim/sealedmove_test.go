package sim

import "testing"

// The seal evens out the shares of two busy feeders and two idle ones, so the busy nodes ease down for minutes.
// Each pause can give one of those feeders a new primary meanwhile.
func TestANewPrimaryLetsSealedNodesEaseDown(t *testing.T) {
	t.Parallel()
	for seed := 4; seed <= 7; seed++ {
		run, err := Run(t.Context(), parse(t, `{"seed": %d, "duration_s": 90, "settle_s": 30,
			"site": {"cap_w": 128261, "nodes": 12, "accelerators_per_node": 8, "feeders": 4, "node_base_w": 0, "node_idle_w": 2640,
				"swing_w": 27160, "swing_seal": "on", "grid": [{"window_s": 5, "swing_w": 11572}]},
			"accelerator": {"overshoot": 0.05, "actuation_ms": 50},
			"jobs": [{"name": "giant", "count": 1, "accelerators": 24, "even": true, "period_s": 6, "retries": 5, "jitter": 0.02},
				{"name": "small", "count": 3, "accelerators": 8, "even": true, "retries": 5, "preemptible": false}],
			"events": [{"at_s": 40, "for_s": 2.3, "do": "pause", "target": "follower"}, {"at_s": 52, "for_s": 2.3, "do": "pause", "target": "follower"},
				{"at_s": 64, "for_s": 2.3, "do": "pause", "target": "follower"}, {"at_s": 76, "for_s": 2.3, "do": "pause", "target": "follower"}]}`,
			seed), Options{StandFrom: 1})
		if err != nil {
			t.Fatal(err)
		}
		if got := run.Judge(); !got.Held() {
			t.Errorf("seed %d: %v", seed, got.Promises)
		}
	}
}
