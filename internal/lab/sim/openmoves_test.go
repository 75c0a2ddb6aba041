package sim

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
	"splay/test/openbug"
)

// This file has the open bugs of outages, sealed sites and narrow budgets.

// This is a tenth of halvard, whose 3 U is 6.5% of its cap.
func TestAnOutageKeepsTheSwing(t *testing.T) {
	const capW = 6_000_000
	got := keepsAllButTheSwing(t, `{"duration_s": 50, "settle_s": 44, "site": {"cap_w": 6000000, "nodes": 200, "accelerators_per_node": 20},
		"jobs": [{"name": "a", "count": 400, "accelerators": 10}], "events": [{"at_s": 45, "do": "set_network", "loss": 1, "for_s": 5}]}`)
	openbug.Expect(t, "the loans end together in an outage", got.SwingW > 0.065*capW, "the draw swung by %.1f%% of the cap", 100*got.SwingW/capW)
}

func TestAProtectedJobThatStartsDuringASealedRacksRampHasItsPeak(t *testing.T) {
	t.Parallel()
	w := begin(t, 70, `{"duration_s": 200,
		"site": {"cap_w": 32000, "nodes": 4, "accelerators_per_node": 4, "swing_w": 30000, "swing_seal": "on", "wiring": [{"name": "rack", "nodes": 4, "hard_w": 32000}]},
		"jobs": [{"name": "serving", "count": 1, "accelerators": 4, "protected": true, "duty": 0.99, "exchange_w": 1500, "submit_s": 100},
			{"name": "other", "count": 3, "accelerators": 4, "duty": 0.99, "exchange_w": 1500}]}`)
	const ramp = 50 * time.Second
	rack := w.Controller(w.Leader()).State().Wiring().Limits[0].Name
	interval := state.Interval{Watts: 21_000, In: ramp, For: time.Hour}
	w.Propose(state.Command{Curtail: &state.Curtail{Scope: curtail.Scope{Limit: rack}, Ramp: ramp, Intervals: []state.Interval{interval}}}, func(state.Result) {})
	w.RunUntil(108 * time.Second)
	limit, runs := w.meanLimits()[w.JobID(0)]
	if runs && limit < 1900 {
		t.Errorf("its limit is %.0f W", limit)
	}
	w.RunUntil(150 * time.Second)
	if limit := w.meanLimits()[w.JobID(0)]; limit < 1900 {
		t.Errorf("half a minute after the ramp, its limit is %.0f W", limit)
	}
}

// The cap has room for every job at its peak, and the band has had over six minutes to climb.
func TestJobsThatEachSwingByTheBudgetReachFullSpeed(t *testing.T) {
	got := keepsAllButTheSwing(t, `{"duration_s": 480, "settle_s": 400, "accelerator": {"actuation_ms": 100},
		"site": {"cap_w": 48000, "nodes": 12, "accelerators_per_node": 2, "swing_w": 2000, "swing_seal": "off"},
		"jobs": [{"name": "a", "count": 24, "accelerators": 1, "period_s": [1, 2], "duty": 0.6}]}`)
	if got.Goodput < 0.98 {
		t.Errorf("the goodput came to %.3f", got.Goodput)
	}
}

func TestAProtectedJobThatEndsInARampKeepsASealedSitesBudget(t *testing.T) {
	t.Parallel()
	w := begin(t, 140, sealedServing, "", `"count": 1, "accelerators": 8, "submit_s": 100, "work_s": 50`, `"count": 6, "accelerators": 4`, "")
	const ramp = 100 * time.Second
	w.Propose(state.Command{Curtail: &state.Curtail{Ramp: ramp, Intervals: []state.Interval{{Watts: 38_000, In: ramp, For: time.Hour}}}}, func(state.Result) {})
	swing := recordOf(t, w).Swing(130*time.Second, 190*time.Second)
	if swing > 4000 {
		t.Errorf("the draw moved by %.0f W", swing)
	}
}
