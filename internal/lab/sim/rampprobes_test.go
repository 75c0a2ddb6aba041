package sim

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// stallInARamp has every job stall from 60 s to 140 s, over its floor. A curtailment's ramp falls from about 45 s to 90 s.
const stallInARamp = `{"duration_s": 150,
	"site": {"cap_w": 115000, "nodes": 8, "accelerators_per_node": 8, "feeders": 2, "swing_w": 60000},
	"jobs": [{"name": "small", "count": 32, "accelerators": 2, "exchange_w": 1000}],
	"events": [{"at_s": 60, "do": "stall", "for_s": 80},
		{"at_s": 90, "do": "curtail", "cap_w": 85000, "ramp_s": 45, "notice_s": 50, "for_s": 55}]}`

// confirms runs a world until a cap is shown as in force, and reports whether that came by a deadline.
func confirms(w *World, watts site.Watts, by time.Duration) bool {
	for ; w.Now() < by; w.RunUntil(w.Now() + 50*time.Millisecond) {
		if inForce, _ := w.Controller(w.Leader()).State().CapsInForce(); inForce <= watts {
			return true
		}
	}
	return false
}

func TestACutDoesNotWaitForARampsEndToProbeStalledJobs(t *testing.T) {
	t.Parallel()
	const cut = 88_000
	w := begin(t, 70, stallInARamp)
	w.Propose(state.Command{SetCap: &state.SetCap{Watts: cut}}, func(state.Result) {})
	if !confirms(w, cut, 75*time.Second) {
		t.Error("the cut is not in force after 5 s")
	}
}

func TestStalledJobsAreProbedInTurnOnceARampHasEnded(t *testing.T) {
	t.Parallel()
	w := begin(t, 90, stallInARamp)
	if confirms(w, 85_000, 92*time.Second) {
		t.Error("the curtailment was confirmed before most cards could have been tested")
	}
	if !confirms(w, 85_000, 120*time.Second) {
		t.Error("the curtailment was not confirmed once every node had had its turn")
	}
}
