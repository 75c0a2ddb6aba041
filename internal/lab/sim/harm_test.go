package sim

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
)

func TestALapsedLeaseThrottlesAndNeverKills(t *testing.T) {
	w, err := New(parse(t, `{"duration_s": 200, "site": {"cap_w": 48000, "nodes": 4, "accelerators_per_node": 8},
		"jobs": [{"name": "gang", "count": 2, "accelerators": 16}],
		"events": [{"at_s": 10, "for_s": 150, "do": "isolate", "target": "nodes:3"}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(200 * time.Second)
	for index := range 2 {
		if job := w.Controller(w.Leader()).State().Job(w.JobID(index)); job.State != state.Running || job.AttemptNumber != 1 {
			t.Errorf("job %d is %v in attempt %d", job.ID, job.State, job.AttemptNumber)
		}
	}
	run, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	s := seen{t, run}
	s.want(s.row(150).LapsedNodes == 3 && speed(run, 13, 160) > equalCap, "the speed of an equal cap with no lease")
	s.want(s.row(199).LapsedNodes == 0 && speed(run, 165, 200) > equalCap, "no less once the nodes are back")
}

func TestBaseLoadAndOvershootCountAgainstTheCap(t *testing.T) {
	const limit = 60_000
	run, err := Run(t.Context(), parse(t, `{"duration_s": 40, "accelerator": {"overshoot": 0.1},
		"site": {"cap_w": %d, "nodes": 4, "accelerators_per_node": 8, "node_base_w": 5000},
		"jobs": [{"name": "a", "count": 8, "accelerators": 4}]}`, limit), Options{})
	if err != nil {
		t.Fatal(err)
	}
	var peak float64
	for _, row := range run.Power {
		peak = max(peak, row.PeakW)
		if floors := 4 * (5000 + 8*660); int(row.GrantedW) < floors || row.GrantedW > limit {
			t.Fatalf("%v is granted, with floors of %d W", row.GrantedW, floors)
		}
	}
	if peak > limit || peak < 0.95*limit {
		t.Errorf("the meter's highest reading is %.0f W under a cap of %d", peak, limit)
	}
}
