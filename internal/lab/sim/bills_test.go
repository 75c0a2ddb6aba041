package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"splay/internal/cluster/state"
)

var billSeeds = flag.Uint64("bill-seeds", 12, "how many seeds TestNoGapInABillIsSilent tries")

// billFaults returns a few faults in the first 50 s, and whether any of them can cost a measurement.
func billFaults(random *rand.Rand) (events string, harmful bool) {
	harmless := []string{`"kill", "target": "leader"`, `"pause", "target": "leader"`, `"isolate", "target": "nodes:2"`}
	faults := append([]string{`"kill", "target": "nodes:2"`, `"pause", "target": "nodes:2"`, `"power_off", "target": "nodes:1"`}, harmless...)
	harmful = random.IntN(3) > 0
	if !harmful {
		faults = harmless
	}
	var list []string
	for i := range 3 {
		list = append(list, fmt.Sprintf(`{"at_s": %d, "for_s": %d, "do": %s}`, 8+14*i+random.IntN(4), 4+random.IntN(6), faults[random.IntN(len(faults))]))
	}
	return strings.Join(list, ","), harmful
}

// Every job draws about 500 W on each accelerator, which is under the floor, so a second that is not
// measured stands for known joules. The invariant: billed <= drawn <= billed + 500 W x unmeasured.
func TestNoGapInABillIsSilent(t *testing.T) {
	const watts, tolerance = 500, 0.02
	gaps := 0
	for seed := range *billSeeds {
		events, harmful := billFaults(rand.New(rand.NewPCG(seed, 0)))
		s := parse(t, `{"seed": %d, "duration_s": 150, "site": {"cap_w": 70000, "nodes": 4, "accelerators_per_node": 8},
			"accelerator": {"idle_w": 1},
			"jobs": [{"name": "gang", "count": 1, "accelerators": 16, "compute_w": 500, "exchange_w": 499, "period_s": 3, "work_s": [30, 60], "submit_s": 1},
				{"name": "small", "count": 4, "accelerators": 4, "compute_w": 500, "exchange_w": 499, "period_s": 2, "work_s": [10, 60], "submit_s": 1}],
			"events": [%s]}`, seed, events)
		w, err := New(s, Options{})
		if err != nil {
			t.Fatal(err)
		}
		w.RunUntil(s.Duration())
		var billed, unmeasured, drawn float64
		replicated := w.Controller(w.Leader()).State()
		for i := range w.Jobs {
			job := replicated.Job(w.JobID(i))
			if job.State != state.Done {
				t.Fatalf("seed %d: job %d is %v", seed, job.ID, job.State)
			}
			billed += float64(job.Joules)
			unmeasured += float64(job.Metering.GapMS()) / 1000
		}
		var ofUsers int64
		for user := range replicated.Users("") {
			ofUsers += user.UnmeasuredMS
		}
		run, err := w.Finish()
		if err != nil {
			t.Fatal(err)
		}
		idle := run.Power[len(run.Power)-1].DrawW
		for _, row := range run.Power {
			drawn += max(row.DrawW-row.BallastW-idle, 0) / 10
		}
		if unmeasured > 0 {
			gaps++
		}
		switch {
		case billed > drawn*(1+tolerance), billed+watts*unmeasured < drawn*(1-tolerance):
			t.Errorf("seed %d: %.0f J were drawn, %.0f J are billed and %.0f s not measured, after %s", seed, drawn, billed, unmeasured, events)
		case !harmful && unmeasured > 0:
			t.Errorf("seed %d: %.1f s count as not measured, after %s", seed, unmeasured, events)
		case float64(ofUsers)/1000-unmeasured > 0.01 || unmeasured-float64(ofUsers)/1000 > 0.01:
			t.Errorf("seed %d: the jobs lack %.1f s, and their users %d ms", seed, unmeasured, ofUsers)
		}
	}
	if gaps == 0 {
		t.Error("no bill had a gap")
	}
}
