package sim

import "testing"

// wideJobBesideABatch is a site that is not sealed, where one slow job alone swings by 0.86 of the budget.
const wideJobBesideABatch = `
	"site": {"cap_w": 300000, "nodes": 20, "accelerators_per_node": 8, "feeders": 2, "swing_w": 56000, "surge": {"ratio": 1.2, "seconds": 8}},
	"accelerator": {"actuation_ms": 180, "overshoot": 0.04, "sensor_lag_ms": 80, "sensor_noise": 0.015},
	"jobs": [{"name": "wide", "count": 1, "accelerators": 32, "period_s": 24, "duty": 0.55, "jitter": 0.3, "priority": 2},
		{"name": "batch", "count": 32, "accelerators": 4, "period_s": [15, 30], "jitter": 0.3, "compute_w": 1700}]`

// The ramp begins at about 90 s, and takes half of each minute's budget.
func TestAWideJobsRestAfterARampKeepsTheBudget(t *testing.T) {
	keepsEveryPromise(t, `{"seed": %d, "duration_s": 260, "settle_s": 60, `+wideJobBesideABatch+`,
		"events": [{"at_s": 230, "do": "curtail", "cap_w": 235000, "ramp_s": 60, "notice_s": 130, "for_s": 30}]}`, 7919, 9, 10, 11, 12, 13)
}
