package sim

import (
	"fmt"
	"testing"
	"time"
)

// The site is sealed at 20 s, and the servers' load goes to four times their capacity just as the shares follow that.
func TestASealedSiteRisesThroughAnOverloadThatBeganBeforeItsAllocations(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{1, 7, 8} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			risesThroughAnOverload(t, seed)
		})
	}
}

func risesThroughAnOverload(t *testing.T, seed int) {
	w, err := New(parse(t, `{"seed": %d, "duration_s": 170, "settle_s": 25,
		"accelerator": {"peak_w": 2000, "floor_w": 654, "idle_w": 200, "actuation_ms": 230, "overshoot": 0.05, "sensor_lag_ms": 100, "sensor_noise": 0.02},
		"actual": {"overshoot": 0.02, "write_ms": [2, 10], "actuation_ms": [20, 90]},
		"site": {"cap_w": 960000, "nodes": 120, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 6, "swing_w": 160000, "grid": [{"window_s": 5, "swing_w": 96000}]},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 200, "period_s": 4, "duty": 0.75, "submit_s": 25}, {"name": "small", "count": 64, "accelerators": 4}]}`, seed), Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(22 * time.Second)
	const full = 3 * time.Second / (120 * 14) // each node asks one of three servers 14 times a second
	for _, id := range w.Members() {
		w.Starve(4*full, ControllerProcess(id))
	}
	run := finish(t, w)
	goodput := speed(run, 150, 169)
	if goodput < 0.7 {
		t.Errorf("the goodput comes to %.2f, and the giant has done %.0f s of work", goodput, run.Jobs[0].ProgressS)
	}
}
