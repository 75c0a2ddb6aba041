package sim

import (
	"testing"
	"time"
)

// The limits hold every job down in both phases by the ramp's end. The small jobs once went to their floors
// for a tenth of a second there, whenever the wide job's level was over their feeder's.
func TestTheLastStepsOfARampBesideAWideJobKeepTheBudget(t *testing.T) {
	t.Parallel()
	const nodes, deepestDip = 16, 6000
	for seed := 1; seed <= 3; seed++ {
		w := begin(t, 175, `{"seed": %d, "duration_s": 215, "settle_s": 40,
			"site": {"cap_w": 230000, "nodes": %d, "accelerators_per_node": 8, "feeders": 2, "swing_w": 50000, "surge": {"ratio": 1.2, "seconds": 8}},
			"jobs": [{"name": "wide", "count": 1, "accelerators": 32, "period_s": 4, "exchange_w": 1500},
				{"name": "batch", "count": 24, "accelerators": 4, "exchange_w": 1100}],
			"events": [{"at_s": 200, "do": "curtail", "cap_w": 140000, "ramp_s": 30, "notice_s": 160, "for_s": 60}]}`, seed, nodes)
		lowest := 230000.0
		for ; w.Now() < 214*time.Second; w.RunUntil(w.Now() + 50*time.Millisecond) {
			var draw float64
			for node := range nodes {
				watts, _ := w.Plant.Node(node).Draw()
				draw += watts
			}
			lowest = min(lowest, draw)
		}
		if t.Logf("seed %d: the draw fell to %.0f W", seed, lowest); lowest < 140000-deepestDip {
			t.Fail()
		}
		if got := recordOf(t, w).Judge(); !got.Held() {
			t.Errorf("seed %d: the draw swung by %.0f W", seed, got.SwingW)
		}
	}
}
