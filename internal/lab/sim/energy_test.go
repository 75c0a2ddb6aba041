package sim

import (
	"math"
	"testing"
)

// Idle accelerators draw next to nothing here, so the site's meter shows the jobs' energy.
func TestTheBillsAddUpToTheSitesMeter(t *testing.T) {
	for name, events := range map[string]string{
		"calm":                  "",
		"the leader dies":       `{"at_s": 70, "do": "kill", "target": "leader"}`,
		"jobs end while unseen": `{"at_s": 70, "do": "isolate", "target": "feeder:0", "for_s": 50}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := parse(t, `{"duration_s": 200, "site": {"cap_w": 260000, "nodes": 20, "accelerators_per_node": 8, "feeders": 2},
				"accelerator": {"idle_w": 1},
				"jobs": [{"name": "gang", "count": 4, "accelerators": 24, "period_s": [2, 12], "work_s": [75, 90]},
					{"name": "small", "count": 16, "accelerators": 4, "period_s": [0.8, 5], "work_s": [2, 90]}],
				"events": [%s]}`, events)
			w, err := New(s, Options{})
			if err != nil {
				t.Fatal(err)
			}
			w.RunUntil(s.Duration())
			var billed, metered float64
			for i := range w.Jobs {
				billed += float64(w.Controller(w.Leader()).State().Job(w.JobID(i)).Joules)
			}
			run, err := w.Finish()
			if err != nil {
				t.Fatal(err)
			}
			last := run.Power[len(run.Power)-1]
			idle := last.DrawW - last.BallastW // which may still be coming down
			for _, row := range run.Power {
				metered += (row.DrawW - row.BallastW - idle) / 10
			}
			if t.Logf("billed %.4f of what was metered", billed/metered); math.Abs(billed/metered-1) > 0.02 {
				t.Errorf("billed %.0f J of %.0f J", billed, metered)
			}
		})
	}
}
