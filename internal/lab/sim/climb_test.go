package sim

import (
	"testing"
)

// Each of these jobs swings by about the whole budget. They lack under three budgets of draw when the cap is raised, and have four minutes to climb.
const fewJobsUnderARaisedCap = `{"seed": %d, "duration_s": 420, "settle_s": 60, "accelerator": {"actuation_ms": 100},
	"site": {"cap_w": 8000, "nodes": 4, "accelerators_per_node": 2, "feeders": 2, "swing_w": 2300, "swing_seal": "off"},
	"jobs": [{"name": "a", "count": 4, "accelerators": 2, "period_s": [1, 2]}], "events": [{"at_s": 60, "do": "set_cap", "cap_w": 16000}]}`

// Their cycles differ, so some come to owe delays, any one of which would break the budget.
func TestAFewJobsClimbAsFastAsAnOperatorsBudgetAllows(t *testing.T) {
	t.Parallel()
	for seed := range 4 {
		got := judged(t, fewJobsUnderARaisedCap, seed)
		if got.LateGoodput < 0.97 || len(got.Broken()) > 0 {
			t.Errorf("seed %d: the goodput came to %.3f, with a swing of %.0f W, and broke %v", seed, got.LateGoodput, got.SwingW, got.Broken())
		}
	}
}

// A band around this job's mean draw would keep it slow for good.
func TestAJobThatSwingsByMoreThanTheBudgetReachesFullSpeed(t *testing.T) {
	t.Parallel()
	for seed := range 3 {
		got := judged(t, `{"seed": %d, "duration_s": 600, "settle_s": 60,
		"site": {"cap_w": 4000, "nodes": 1, "accelerators_per_node": 4, "swing_w": 1000, "swing_seal": "off"},
		"jobs": [{"name": "a", "count": 1, "accelerators": 4, "period_s": 2, "duty": 0.6}], "events": [{"at_s": 60, "do": "set_cap", "cap_w": 8000}]}`, seed+1)
		if got.LateGoodput < 0.97 || len(got.Broken()) > 0 {
			t.Errorf("seed %d: the goodput came to %.3f, with a swing of %.0f W, and broke %v", seed+1, got.LateGoodput, got.SwingW, got.Broken())
		}
	}
}

// The gang has four accelerators on one node and two on the other.
func TestASealedSitesSharesFollowAGangsAccelerators(t *testing.T) {
	t.Parallel()
	const scenario = `{"duration_s": 300, "settle_s": 60, "jobs": [{"name": "a", "count": 1, "accelerators": 6, "period_s": 1.3}],
		"site": {"cap_w": 8000, "nodes": 2, "accelerators_per_node": 4, "feeders": %d, "swing_w": 3000, "swing_seal": "on"}}`
	one, two := judged(t, scenario, 1).LateGoodput, judged(t, scenario, 2).LateGoodput
	if two < one-0.02 {
		t.Errorf("the goodput is %.3f on two feeders, and %.3f on one", two, one)
	}
}
