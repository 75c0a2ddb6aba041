package sim

import "testing"

// The floors come to 24 kW, and the job needs 3.2 kW more to compute at half of its peak.
func TestIdleFeedersHoldNoWattsThatAJobWasAdmittedOn(t *testing.T) {
	run, err := Run(t.Context(), parse(t, `{"duration_s": 60, "settle_s": 20,
		"site": {"cap_w": 27400, "swing_w": 1000000, "nodes": 5, "accelerators_per_node": 8, "feeders": 5},
		"jobs": [{"name": "only", "count": 1, "accelerators": 8, "duty": 0.95, "submit_s": 5}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if !run.Judge().Held() {
		t.Errorf("the run broke %v", run.Judge().Broken())
	}
	const idleW = 4 * 8 * 300
	var most float64
	for _, row := range run.Power[300:] {
		most = max(most, (row.PeakW-idleW)/8)
	}
	if most < 1000 {
		t.Errorf("the job's accelerators drew at most %.0f W each, and the least level is 1000 W", most)
	}
}
