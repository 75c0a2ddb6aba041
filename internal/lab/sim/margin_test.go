package sim

import (
	"fmt"
	"testing"
)

// The nodes do not overestimate U here. The large jobs' dips last about 0.1 s, and some fall together by chance.
func TestBriefDipsOfLargeJobsKeepTheSwing(t *testing.T) {
	const dips = `"shape": [[0.125, 0.6], [0.375, 1], [0.125, 0.6], [0.375, 1]]`
	site := func(seed, feeders, large, swept int) string {
		return fmt.Sprintf(`{"seed": %d, "duration_s": 150, "settle_s": 60,
		"site": {"cap_w": 480000, "nodes": 30, "accelerators_per_node": 8, "feeders": %d}, "accelerator": {"actuation_ms": 150, "sensor_lag_ms": 100},
		"jobs": [{"name": "quick", "count": %d, "accelerators": 32, "period_s": [0.6, 1.2], "duty": 0.85, "jitter": 0.04, "exchange_w": 1560, `+dips+`},
			{"name": "sweep", "count": %d, "accelerators": 12, "period_s": 8, "duty": 0.7, "jitter": 0.045, "exchange_w": 900, "start": "locked", `+dips+`}]}`, seed, feeders, large, swept)
	}
	keepsThreeU(t, map[string]string{"three": site(14, 2, 3, 12), "four": site(3, 2, 4, 9), "four again": site(4, 2, 4, 9), "two on one feeder": site(5, 1, 2, 9)})
}

func TestALockedSweepWithLongCyclesKeepsTheSwingInItsSecondMinute(t *testing.T) {
	keepsThreeU(t, map[string]string{"its third compute phase ends early": `{"duration_s": 125, "settle_s": 60,
		"site": {"cap_w": 337000, "nodes": 51, "accelerators_per_node": 8, "node_base_w": 2400, "surge": {"ratio": 1.25, "seconds": 60}},
		"accelerator": {"peak_w": 700, "floor_w": 229, "idle_w": 70, "actuation_ms": 98, "overshoot": 0.05, "sensor_lag_ms": 100, "sensor_noise": 0.02},
		"jobs": [{"name": "a", "count": 51, "accelerators": 8, "period_s": 22.34, "duty": 0.73, "jitter": 0.006,
			"compute_w": 492, "exchange_w": 139, "hook": true, "start": "locked"}]}`})
}

// The swing is judged only from the instant at which the network recovers.
func TestTheEndOfASlowNetworkKeepsTheSwing(t *testing.T) {
	keepsThreeU(t, map[string]string{"after 90 s on the allocations": `{"seed": 2, "duration_s": 186, "settle_s": 125,
		"site": {"cap_w": 720000, "nodes": 24, "accelerators_per_node": 20}, "jobs": [{"name": "a", "count": 480, "accelerators": 1}],
		"events": [{"at_s": 35, "do": "set_network", "delay_ms": 100, "jitter_ms": 0.2, "for_s": 90}]}`})
}

// The budget is under 2 U, and the ramp takes over a third of it.
func TestManySmallFeedersKeepAnOperatorsBudgetOnACurtailmentsRamp(t *testing.T) {
	keepsItsBudget(t, `{"duration_s": 301, "settle_s": 60,
		"site": {"cap_w": 1500000, "nodes": 50, "accelerators_per_node": 20, "controllers": 5, "feeders": 10, "swing_w": 330000},
		"jobs": [{"name": "serving", "count": 12, "accelerators": 8, "protected": true, "jitter": 0.5},
			{"name": "size-4", "count": 11, "accelerators": 4}, {"name": "size-8", "count": 22, "accelerators": 8},
			{"name": "size-16", "count": 25, "accelerators": 16}, {"name": "size-32", "count": 8, "accelerators": 32}],
		"events": [{"at_s": 300, "do": "curtail", "cap_w": 1125000, "ramp_s": 180, "notice_s": 220, "for_s": 120}]}`)
}
