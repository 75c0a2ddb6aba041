package sim

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
	"splay/test/openbug"
)

// This file has the open bugs of jobs that get less than they were admitted on.

const protectedInARack = `{"duration_s": 200,
	"site": {"cap_w": 32000, "nodes": 4, "accelerators_per_node": 4, "swing_w": 30000, "swing_seal": %q, "wiring": [{"name": "rack", "nodes": 4, "hard_w": %d}]},
	"jobs": [{"name": "serving", "count": 1, "accelerators": 4, "protected": true, "duty": 0.99, "exchange_w": 1500},
		{"name": "other", "count": %d, "accelerators": 4, "duty": 0.99, "exchange_w": 1500, "submit_s": 5}]}`

func TestAProtectedJobKeepsItsPeakThroughARampsFirstStep(t *testing.T) {
	t.Parallel()
	w := begin(t, 70, protectedInARack, "on", 32_000, 3)
	const ramp = 20 * time.Second
	rack := w.Controller(w.Leader()).State().Wiring().Limits[0].Name
	interval := state.Interval{Watts: 21_000, In: ramp, For: time.Hour}
	w.Propose(state.Command{Curtail: &state.Curtail{Scope: curtail.Scope{Limit: rack}, Ramp: ramp, Intervals: []state.Interval{interval}}}, func(state.Result) {})
	w.RunUntil(72 * time.Second)
	limit, runs := w.meanLimits()[w.JobID(0)]
	if !runs || limit < 1900 {
		t.Errorf("its mean limit is %.0f W", limit)
	}
}

// The rack has 7.4 kW above its floors, and each of the two peaks is 5.6 kW.
func TestAProtectedJobKeepsItsPeakBesideASilentNeighbour(t *testing.T) {
	t.Parallel()
	before, limit := besideASilentNeighbour(t, 17_000)
	openbug.Expect(t, "a silent neighbour lends no slice", before >= 1900 && limit < 1900, "its mean limit went from %.0f W to %.0f W", before, limit)
}
