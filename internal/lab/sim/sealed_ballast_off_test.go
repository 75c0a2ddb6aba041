package sim

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
)

// burntAfter gives some orders 5 s apart to a sealed site, and returns the most ballast that it burns from 6 s after the last.
func burntAfter(t *testing.T, orders ...state.SetSwing) (most float64) {
	w := begin(t, 60, `{"duration_s": 90, "site": {"cap_w": 60000, "nodes": 4, "accelerators_per_node": 8, "swing_w": 1e6, "grid": [{"window_s": 5, "swing_w": 6000}]},
		"jobs": [{"name": "a", "count": 4, "accelerators": 8}]}`)
	for _, order := range orders {
		w.Propose(state.Command{SetSwing: &order}, func(state.Result) {})
		w.RunUntil(w.Now() + 5*time.Second)
	}
	from := int((w.Now() + time.Second) / (100 * time.Millisecond))
	for _, row := range recordOf(t, w).Power[from:] {
		most = max(most, row.BallastW)
	}
	return most
}

func TestForbiddenBallastGoesOutOnASealedSite(t *testing.T) {
	t.Parallel()
	if burnt := burntAfter(t); burnt == 0 {
		t.Fatal("the site burns none")
	}
	if burnt := burntAfter(t, state.SetSwing{Ballast: new(false)}); burnt > 0 {
		t.Errorf("%.0f W still burn", burnt)
	}
}

func TestForbiddenBallastGoesOutOnASiteThatWasJustUnsealed(t *testing.T) {
	t.Parallel()
	burnt := burntAfter(t, state.SetSwing{Sealing: new(state.SealNever)}, state.SetSwing{Ballast: new(false)})
	if burnt > 0 {
		t.Errorf("%.0f W still burn", burnt)
	}
}
