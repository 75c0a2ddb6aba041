package sim

import "testing"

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
