package sim

import (
	"reflect"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

// Run lets nodes go on past the window, and a World that is run by hand does not.
func TestRunningAheadChangesNothing(t *testing.T) {
	s := parse(t, `{"duration_s": 8, "site": {"cap_w": 9e5, "nodes": 150, "accelerators_per_node": 4, "feeders": 2}, "network": {"loss": 0.01},
		"accelerator": {"sensor_lag_ms": 100}, "actual": {"sensor_hold_ms": 20, "write_ms": [1, 3], "settle_ms": 30},
		"jobs": [{"name": "wide", "count": 1, "accelerators": 400}, {"name": "long", "count": 15, "accelerators": 6, "period_s": [0.5, 1]},
			{"name": "brief", "count": 15, "accelerators": 5, "period_s": 1, "work_s": [1, 4]},
			{"name": "late", "count": 15, "accelerators": 3, "submit_s": [0, 2], "work_s": [0.01, 2]}],
		"events": [{"at_s": 1.05, "do": "kill", "target": "leader", "for_s": 2}, {"at_s": 3.33, "do": "power_off", "target": "nodes:8", "for_s": 1},
			{"at_s": 5.55, "do": "pause", "target": "nodes:5", "for_s": 1}, {"at_s": 6.66, "do": "isolate", "target": "feeder:1", "for_s": 1}]}`)
	ahead, err := Run(t.Context(), s, Options{})
	if err != nil {
		t.Fatal(err)
	}
	w, err := New(s, Options{})
	if err != nil {
		t.Fatal(err)
	}
	inStep, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	nearly := cmpopts.EquateApprox(1e-9, 0) // the means are summed in other pieces
	sooner, ranAhead := 0, false
	for i, want := range inStep.Power {
		got := ahead.Power[i]
		sooner += got.Writes - want.Writes
		ranAhead = ranAhead || sooner > 0
		if got.Writes = want.Writes; !cmp.Equal(got, want, nearly) || sooner < 0 {
			t.Fatalf("row %d, with %d writes counted sooner, is\n%+v, want\n%+v", i, sooner, got, want)
		}
	}
	if !ranAhead {
		t.Error("no node ran ahead")
	}
	if !reflect.DeepEqual(ahead.Jobs, inStep.Jobs) {
		t.Error("the jobs differ")
	}
}
