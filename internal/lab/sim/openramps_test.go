package sim

import (
	"testing"

	"splay/test/openbug"
)

func TestAnOutageInASealedSitesRampKeepsTheBudget(t *testing.T) {
	t.Parallel()
	const budget = 15000
	got := judged(t, `{"duration_s": 275, "settle_s": 45,
		"site": {"cap_w": 115000, "nodes": 8, "accelerators_per_node": 8, "feeders": 2, "swing_w": %d, "swing_seal": "on"},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 32, "even": true, "period_s": 4},
			{"name": "small", "count": 4, "accelerators": 4, "even": true}],
		"events": [{"at_s": 250, "do": "kill", "target": "controllers:2", "for_s": 10},
			{"at_s": 270, "do": "curtail", "cap_w": 92500, "ramp_s": 5, "notice_s": 220, "for_s": 20}]}`, budget)
	if got.SwingWithFaultsW > budget {
		t.Errorf("the draw swung by %.0f W", got.SwingWithFaultsW)
	}
}

func TestAStallInARampKeepsTheBudget(t *testing.T) {
	t.Parallel()
	const budget = 20000
	got := judged(t, `{"seed": 2, "duration_s": 175, "settle_s": 45,
		"site": {"cap_w": 115000, "nodes": 8, "accelerators_per_node": 8, "feeders": 2, "swing_w": %d},
		"jobs": [{"name": "small", "count": 32, "accelerators": 2, "exchange_w": 1200}],
		"events": [{"at_s": 155, "do": "stall", "for_s": 15},
			{"at_s": 190, "do": "curtail", "cap_w": 85000, "ramp_s": 5, "notice_s": 145, "for_s": 20}]}`, budget)
	if got.SwingW > budget {
		t.Errorf("the draw swung by %.0f W", got.SwingW)
	}
}

func TestAgentsThatDieInARampKeepAGridsLimit(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 150, "settle_s": 25,
		"site": {"cap_w": 144000, "nodes": 16, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 4,
			"swing_w": 21328, "grid": [{"window_s": 5, "swing_w": 12800}]},
		"accelerator": {"floor_w": 654, "idle_w": 200, "actuation_ms": 230, "overshoot": 0.05},
		"jobs": [{"name": "small", "count": 16, "accelerators": 4, "even": true, "period_s": [2, 10]}],
		"events": [{"at_s": 138, "do": "kill", "target": "feeder:1"},
			{"at_s": 252, "do": "curtail", "cap_w": 118400, "ramp_s": 120, "notice_s": 121, "for_s": 20}]}`)
	share := got.GridShares[0]
	openbug.Expect(t, "a dead agent's guard goes to the end of a ramp in one step", share > 1, "the swing in 5 s was %.3f of its limit", share)
}

func TestAgentsThatRestartInAGiantsClimbKeepAGridsLimit(t *testing.T) {
	t.Parallel()
	var share float64
	for seed := 1; seed <= 60 && share <= 1; seed++ {
		share = judged(t, `{"seed": %d, "duration_s": 131, "settle_s": 85,
			"site": {"cap_w": 144000, "nodes": 16, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 4, "idle_feeders": 1,
				"swing_w": 32000, "grid": [{"window_s": 5, "swing_w": 19200}]},
			"accelerator": {"floor_w": 654, "idle_w": 200, "actuation_ms": 230, "overshoot": 0.05},
			"jobs": [{"name": "giant", "count": 1, "accelerators": 16, "even": true, "period_s": 4, "duty": 0.75, "submit_s": 90},
				{"name": "small", "count": 12, "accelerators": 4, "even": true, "period_s": [2, 10]}],
			"events": [{"at_s": 93.8, "do": "kill", "target": "leader", "for_s": 10},
				{"at_s": 114.8, "do": "kill", "target": "feeder:3", "for_s": 10}]}`, seed).GridShares[0]
	}
	openbug.Expect(t, "the draw jumps as a climbing feeder's agents return", share > 1, "the swing in 5 s was %.3f of its limit", share)
}
