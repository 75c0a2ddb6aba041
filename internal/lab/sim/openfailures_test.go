package sim

import (
	"testing"

	"splay/internal/lab/record"

	"splay/test/openbug"
)

// struckOnce runs a scenario with one fault of a job, which must not miss.
func struckOnce(t *testing.T, text string) *record.Summary {
	t.Helper()
	run, err := Run(t.Context(), parse(t, "%s", text), Options{})
	if err != nil {
		t.Fatal(err)
	}
	summary := run.Judge()
	if len(summary.Failures) != 1 || summary.Failures[0].Missed {
		t.Fatalf("the faults were %v", summary.Failures)
	}
	return summary
}

func TestAJobThatCrashesKeepsItsNodesFromTheQueue(t *testing.T) {
	got := struckOnce(t, `{"duration_s": 60, "site": {"cap_w": 64000, "nodes": 8, "accelerators_per_node": 4},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 32, "even": true, "priority": 1, "retries": 10},
			{"name": "waiting", "count": 8, "accelerators": 4, "even": true, "submit_s": 5}],
		"events": [{"at_s": 20, "do": "crash", "group": "giant"}]}`)
	failure := got.Failures[0]
	if failure.RestartS == 0 || failure.RestartS > 5 {
		t.Errorf("%v", failure)
	}
}

func TestALostNodeKeepsAGridsLimit(t *testing.T) {
	got := struckOnce(t, `{"duration_s": 100, "settle_s": 60,
		"site": {"cap_w": 432000, "nodes": 54, "accelerators_per_node": 4, "node_base_w": 2400, "swing_w": 72000, "grid": [{"window_s": 5, "swing_w": 43200}]},
		"accelerator": {"floor_w": 654, "idle_w": 200, "actuation_ms": 230, "overshoot": 0.05, "sensor_lag_ms": 100, "sensor_noise": 0.02},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 168, "period_s": 5, "duty": 0.75, "even": true},
			{"name": "small", "count": 10, "accelerators": 4, "even": true}],
		"events": [{"at_s": 90, "do": "lose_node", "group": "giant"}]}`)
	if share := got.GridShares[0]; share > 1 {
		t.Errorf("the swing in 5 s was %.3f of its limit", share)
	}
}

func TestALostNodeKeepsTheGridsLimitOfAVerySmallSite(t *testing.T) {
	got := struckOnce(t, `{"duration_s": 100, "settle_s": 60,
		"site": {"cap_w": 64000, "nodes": 8, "accelerators_per_node": 4, "node_base_w": 2400, "swing_w": 20000, "grid": [{"window_s": 5, "swing_w": 10000}]},
		"accelerator": {"floor_w": 654, "idle_w": 200},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 24, "period_s": 5, "duty": 0.75, "even": true},
			{"name": "small", "count": 2, "accelerators": 4, "even": true}],
		"events": [{"at_s": 90, "do": "lose_node", "group": "giant"}]}`)
	share := got.GridShares[0]
	openbug.Expect(t, "a very small site's corridor has no room for a lost node", share > 1, "the swing in 5 s was %.3f of its limit", share)
}
