package sim

import (
	"testing"
	"time"

	"splay/internal/lab/record"
)

func TestJobsCancelledTogetherStopInTurnAndAreReplaced(t *testing.T) {
	for name, more := range map[string]string{
		"calm":            "",
		"the leader dies": `, {"at_s": 82, "do": "kill", "target": "leader"}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run, err := Run(t.Context(), parse(t, `{"duration_s": 140, "settle_s": 15,
				"site": {"cap_w": 720000, "nodes": 60, "accelerators_per_node": 8},
				"jobs": [{"name": "stays", "count": 30, "accelerators": 4}, {"name": "goes", "count": 90, "accelerators": 4},
					{"name": "waits", "count": 90, "accelerators": 4, "submit_s": 50}],
				"events": [{"at_s": 80, "do": "cancel", "group": "goes"}%s]}`, more), Options{})
			if err != nil {
				t.Fatal(err)
			}
			if got := run.Judge(); !got.Held() || got.Jobs["running"] != 120 {
				t.Errorf("broke %v; jobs %v", got.Broken(), got.Jobs)
			}
			for _, job := range run.Jobs {
				if job.Group.Name == "goes" && (job.State != record.Cancelled || job.Ended > 93*time.Second) {
					t.Fatalf("%s is %v, and ended at %v", job.Name, job.State, job.Ended)
				}
			}
		})
	}
}

// Every job here uses all that it is given, and the limits round to a watt or
// two more than the new cap allows.
func TestALowerCapDoesNotWaitForTheLastWatt(t *testing.T) {
	run, err := Run(t.Context(), parse(t, `{"duration_s": 40, "site": {"cap_w": 1248000, "nodes": 120, "accelerators_per_node": 20},
		"accelerator": {"peak_w": 700, "floor_w": 200, "idle_w": 70, "overshoot": 0},
		"jobs": [{"name": "flat", "count": 600, "accelerators": 4, "exchange_w": 650}],
		"events": [{"at_s": 30, "do": "set_cap", "cap_w": 1017598}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if got := run.Judge(); !got.Held() {
		t.Errorf("broke %v", got.Broken())
	}
}

func TestABurstStartsOnTheWattsThatTheSiteAlreadyDraws(t *testing.T) {
	run, err := Run(t.Context(), parse(t, `{"duration_s": 150, "settle_s": 40,
		"site": {"cap_w": 816000, "nodes": 60, "accelerators_per_node": 8, "feeders": 2},
		"jobs": [{"name": "old", "count": 72, "accelerators": 4}, {"name": "burst", "count": 48, "accelerators": 4, "submit_s": 60}],
		"events": [{"at_s": 90, "do": "kill", "target": "leader"}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if got := run.Judge(); !got.Held() || got.SwingUnits > 2.6 {
		t.Errorf("broke %v; swung by %.2f U", got.Broken(), got.SwingUnits)
	}
	for _, job := range run.Jobs {
		if job.Started == record.Never || job.Started > 80*time.Second {
			t.Fatalf("%s started at %v", job.Name, job.Started)
		}
	}
}

func TestNodesThatLostPowerAreFilledAgainBesideOthers(t *testing.T) {
	run, err := Run(t.Context(), parse(t, `{"duration_s": 150, "settle_s": 40,
		"site": {"cap_w": 1152000, "nodes": 80, "accelerators_per_node": 8, "feeders": 2},
		"jobs": [{"name": "gentle", "count": 160, "accelerators": 4, "exchange_w": 1600}],
		"events": [{"at_s": 40, "do": "power_off", "target": "feeder:0", "for_s": 5}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	got, rise := run.Judge(), widestFrom(run, 46*time.Second)
	if !got.Held() || rise >= 3*got.UnitW || run.Power[1490].DrawW < run.Power[460].DrawW+2*got.UnitW {
		t.Errorf("broke %v; the draw went from %.0f to %.0f W, by up to %.0f W a minute, and U is %.0f W",
			got.Broken(), run.Power[460].DrawW, run.Power[1490].DrawW, rise, got.UnitW)
	}
}

func TestAnUrgentJobOnAFullSiteStartsAtOnceAndTheSwingHolds(t *testing.T) {
	for _, size := range []int{8, 120} {
		run, err := Run(t.Context(), parse(t, `{"duration_s": 150, "settle_s": 40,
			"site": {"cap_w": 720000, "nodes": 60, "accelerators_per_node": 8, "feeders": 2},
			"jobs": [{"name": "sweep", "count": 120, "accelerators": 4, "preemptible": true},
				{"name": "urgent", "count": 1, "accelerators": %d, "priority": 1, "submit_s": 80}]}`, size), Options{})
		if err != nil {
			t.Fatal(err)
		}
		urgent := run.Jobs[120]
		if got := run.Judge(); !got.Held() || urgent.Started == record.Never || urgent.Started > 85*time.Second {
			t.Errorf("one of %d started at %v; broke %v; swung by %.2f U", size, urgent.Started, got.Broken(), got.SwingUnits)
		}
	}
}
