package sim

import (
	"fmt"
	"testing"
)

// A giant ends at about 65 s, ballast holds its place on the idle accelerators, and the next giant starts on them.
func TestBallastOnASealedSitesIdleCardsIsChargedToTheSurgeRating(t *testing.T) {
	t.Parallel()
	for _, rating := range []struct{ ratio, seconds float64 }{{1.25, 10}, {1.1, 10}, {1.5, 2}} {
		t.Run(fmt.Sprint(rating), func(t *testing.T) {
			t.Parallel()
			kept(t, `{"seed": 2, "duration_s": 130, "settle_s": 30, "accelerator": {"idle_w": 200}, "network": {"delay_ms": 10},
				"site": {"cap_w": 34200, "nodes": 6, "accelerators_per_node": 4, "node_base_w": 500, "swing_w": 68400,
					"grid": [{"window_s": 10, "swing_w": 8550}], "surge": {"ratio": %g, "seconds": %g}},
				"jobs": [{"name": "first", "count": 1, "accelerators": 20, "period_s": 5, "duty": 0.75, "exchange_w": 300, "work_s": 60},
					{"name": "small", "count": 2, "accelerators": 2},
					{"name": "second", "count": 1, "accelerators": 20, "submit_s": 76}]}`, rating.ratio, rating.seconds)
		})
	}
}
