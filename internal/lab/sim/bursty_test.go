package sim

import (
	"fmt"
	"testing"
)

// A job that is first seen in a long rest seems to need no more than it draws then.
func TestJobsThatAreFirstSeenAtRestAreNotLeftSlow(t *testing.T) {
	t.Parallel()
	for _, rest := range []int{230, 300} {
		t.Run(fmt.Sprint(rest, " W"), func(t *testing.T) {
			t.Parallel()
			got := judged(t, `{"seed": 2, "duration_s": 200, "settle_s": 60, "site": {"cap_w": 300000, "nodes": 50, "accelerators_per_node": 4},
				"accelerator": {"peak_w": 1400, "floor_w": 229, "idle_w": 184, "actuation_ms": 200, "overshoot": 0.05, "sensor_lag_ms": 100},
				"actual": {"overshoot": 0.02, "sensor_hold_ms": 100, "sensor_bias": 0.03, "flag_missed": 0.2, "write_ms": [2, 10], "actuation_ms": [20, 90], "card_spread": 0.05},
				"jobs": [{"name": "bursty", "count": 50, "accelerators": 4, "period_s": [8, 20], "duty": [0.25, 0.45], "jitter": 1, "compute_w": 1300, "exchange_w": %d}]}`, rest)
			if !got.Held() || got.SlowestJob < 0.85 {
				t.Errorf("the slowest job ran at %.2f: %v", got.SlowestJob, got.Promises)
			}
		})
	}
}
