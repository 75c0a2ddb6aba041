package sim

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/test/openbug"
)

func TestAnOutageThatEndsInARampKeepsAGridsLimit(t *testing.T) {
	t.Parallel()
	w := begin(t, 38, `{"duration_s": 95, "site": {"cap_w": 60000, "nodes": 4, "accelerators_per_node": 8, "swing_w": 1e6, "grid": [{"window_s": 5, "swing_w": 8000}]},
		"jobs": [{"name": "a", "count": 4, "accelerators": 8, "period_s": [2, 4]}], "events": [{"at_s": 50, "for_s": 3, "do": "pause", "target": "controllers:3"}]}`)
	interval := state.Interval{Watts: 36_000, In: 42 * time.Second, For: time.Hour}
	w.Propose(state.Command{Curtail: &state.Curtail{Ramp: 40 * time.Second, Intervals: []state.Interval{interval}}}, func(state.Result) {})
	run, swing := recordOf(t, w), 0.0
	for from := 40 * time.Second; from < 90*time.Second; from += time.Second {
		swing = max(swing, run.Swing(from, from+5*time.Second))
	}
	openbug.Expect(t, "returning controllers charge the nodes that kept a ramp alone as silent", swing > 8000, "the draw moved by %.0f W", swing)
}
