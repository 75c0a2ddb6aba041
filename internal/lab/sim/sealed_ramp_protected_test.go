package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"splay/internal/cluster/state"
)

// rampBesideProtected orders a ramp from 140 s to 240 s, and returns the widest swing in a minute from 130 s on.
func rampBesideProtected(t *testing.T, serving, other string) (w *World, swing float64) {
	w = begin(t, 140, strings.Replace(sealedServing, "210", "330", 1), "", serving, other, "")
	const ramp = 100 * time.Second
	w.Propose(state.Command{Curtail: &state.Curtail{Ramp: ramp, Intervals: []state.Interval{{Watts: 38_000, In: ramp, For: time.Hour}}}}, func(state.Result) {})
	run := recordOf(t, w)
	for from := 130 * time.Second; from < 270*time.Second; from += 2 * time.Second {
		swing = max(swing, run.Swing(from, from+time.Minute))
	}
	return w, swing
}

func TestProtectedJobsComeAndGoInARampWithinASealedSitesBudget(t *testing.T) {
	for name, c := range map[string]struct {
		serving, other string
		stays          bool
	}{
		"they end on shared nodes": {`"count": 3, "accelerators": 2, "submit_s": 100, "work_s": 50`, `"count": 12, "accelerators": 2`, false},
		"one is submitted":         {`"count": 1, "accelerators": 6, "submit_s": 170`, `"count": 6, "accelerators": 4`, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, swing := rampBesideProtected(t, c.serving, c.other)
			if swing > 4000 {
				t.Errorf("the draw moved by %.0f W", swing)
			}
			if boosted := w.Controller(w.Leader()).State().Book().Feeders[0].Protection.Now; boosted > 0 != c.stays {
				t.Errorf("after the ramp the allocations cover %v for protected jobs", boosted)
			}
		})
	}
}

func TestAJobThatFollowsAProtectedOneInARampKeepsAGridsLimit(t *testing.T) {
	for _, next := range []int{76, 80} {
		t.Run(fmt.Sprint(next), func(t *testing.T) {
			t.Parallel()
			w := begin(t, 50, `{"duration_s": 130, "settle_s": 30, "site": {"cap_w": 60000, "nodes": 4, "accelerators_per_node": 8, "swing_w": 1e6, "grid": [{"window_s": 5, "swing_w": 6000}]},
				"jobs": [{"name": "serving", "protected": true, "count": 1, "accelerators": 8, "work_s": 74}, {"name": "other", "count": 3, "accelerators": 8},
					{"name": "next", "count": 1, "accelerators": 8, "submit_s": %d}]}`, next)
			w.Propose(state.Command{Curtail: &state.Curtail{Ramp: 33 * time.Second, Intervals: []state.Interval{{Watts: 40_000, In: time.Minute, For: time.Hour}}}}, func(state.Result) {})
			run := recordOf(t, w)
			most := 0.0
			for from := 50 * time.Second; from < 125*time.Second; from += time.Second / 2 {
				most = max(most, run.Swing(from, from+5*time.Second))
			}
			if most > 6000 {
				t.Errorf("the draw moved by %.0f W", most)
			}
		})
	}
}
