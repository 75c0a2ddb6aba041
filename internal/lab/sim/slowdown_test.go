package sim

import (
	"testing"
	"time"

	"splay/internal/base/site"
)

func TestFinishedJobsSayWhatTheyLostAndToWhat(t *testing.T) {
	caps := func(s site.Slowdown) time.Duration { return s.Caps }
	for name, c := range map[string]struct {
		capW         int
		jobs, events string
		cause        func(site.Slowdown) time.Duration
	}{
		"a tight cap":        {44_000, "", "", caps},
		"a change of leader": {44_000, "", `{"at_s": 70, "do": "kill", "target": "leader"}`, caps},
		"a burst of starts":  {200_000, `, "submit_s": 2`, "", func(s site.Slowdown) time.Duration { return s.Swing }},
		"an outage": {
			44_000, "", `{"at_s": 20, "do": "isolate", "target": "feeder:0", "for_s": 70}`, func(s site.Slowdown) time.Duration { return s.Outages },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := watch(t, `{"duration_s": 300, "site": {"cap_w": %d, "nodes": 16, "accelerators_per_node": 2},
				"jobs": [{"name": "j", "count": 8, "accelerators": 4, "work_s": 90 %s}], "events": [%s]}`, c.capW, c.jobs, c.events)
			w.RunUntil(300 * time.Second)
			var truth float64
			var said site.Slowdown
			for i, outcome := range w.Plant.Outcomes() {
				if !outcome.Done {
					t.Fatalf("job %d has not finished", i)
				}
				truth += (outcome.Ended - outcome.Started).Seconds() - outcome.WorkS
				said = said.Plus(w.Controller(w.Leader()).State().Job(w.JobID(i)).Slowed.By)
			}
			if share := said.Total().Seconds() / truth; share < 0.75 || share > 1.25 || 2*c.cause(said) < said.Total() {
				t.Errorf("the jobs lost %.1f s, and say %+v", truth, said)
			}
		})
	}
}

func TestAJobThatDrawsUnderItsFloorLosesNothing(t *testing.T) {
	w := watch(t, `{"duration_s": 60, "site": {"cap_w": 5000, "nodes": 1, "accelerators_per_node": 8},
		"jobs": [{"name": "j", "count": 1, "accelerators": 8, "work_s": 50, "compute_w": 350, "exchange_w": 340}]}`)
	w.RunUntil(60 * time.Second)
	if said := w.Controller(w.Leader()).State().Job(w.JobID(0)).Slowed.By; said.Total() > 500*time.Millisecond {
		t.Errorf("it says that it lost %+v", said)
	}
}

func TestTheEstimateOfALossIsRightForAJobThatMemoryBounds(t *testing.T) {
	w := watch(t, `{"duration_s": 200, "site": {"cap_w": 10000, "nodes": 1, "accelerators_per_node": 8},
		"accelerator": {"speed_curve": [[0, 0], [0.3, 0.99], [0.5, 0.999], [1, 1]]},
		"jobs": [{"name": "j", "count": 1, "accelerators": 8, "work_s": 90}]}`)
	w.RunUntil(200 * time.Second)
	outcome := w.Plant.Outcomes()[0]
	if !outcome.Done {
		t.Fatal("the job has not finished")
	}
	truth := (outcome.Ended - outcome.Started).Seconds() - outcome.WorkS
	least, most := w.Controller(w.Leader()).State().Job(w.JobID(0)).Slowed.By.Range()
	if truth < least.Seconds() || truth > most.Seconds() || most > 9*time.Second {
		t.Errorf("it lost %.1f s, and says %v to %v", truth, least, most)
	}
}

// The range must hold the truth for nine jobs in ten, and still be narrow enough to tell that a job has lost much.
func TestTheRangeOfALossHoldsTheTruth(t *testing.T) {
	for name, c := range map[string]struct {
		curve      string
		leastShown time.Duration
	}{
		"bound by compute": {"[[0, 0], [0.3, 0.25], [0.5, 0.58], [0.6, 0.69], [0.7, 0.78], [0.8, 0.86], [1, 1]]", 5 * time.Second},
		"bound by memory":  {"[[0, 0], [0.3, 0.6], [0.5, 0.92], [0.6, 0.97], [0.7, 0.99], [1, 1]]", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const jobs = 16
			w := watch(t, `{"duration_s": 200, "site": {"cap_w": 36000, "nodes": 4, "accelerators_per_node": 8},
				"jobs": [{"name": "j", "count": %d, "accelerators": 2, "work_s": 120, "period_s": [2, 6], "speed_curve": %s}]}`, jobs, c.curve)
			w.RunUntil(200 * time.Second)
			var missed int
			var leastInAll time.Duration
			for i, outcome := range w.Plant.Outcomes() {
				if !outcome.Done {
					t.Fatalf("job %d has not finished", i)
				}
				truth := (outcome.Ended - outcome.Started).Seconds() - outcome.WorkS
				least, most := w.Controller(w.Leader()).State().Job(w.JobID(i)).Slowed.By.Range()
				leastInAll += least
				if truth < least.Seconds() || truth > most.Seconds() {
					missed++
				}
			}
			if 10*missed > jobs || leastInAll/jobs < c.leastShown {
				t.Errorf("%d of %d ranges miss the truth, and on average they begin at %v", missed, jobs, leastInAll/jobs)
			}
		})
	}
}

// The cut holds the job under what it draws in its exchanges, so every reading is as low as those of a rest.
func TestAJobThatIsCutToUnderItsRestingDrawSaysWhatItLost(t *testing.T) {
	t.Parallel()
	w := watch(t, `{"duration_s": 120, "site": {"cap_w": 60000, "nodes": 2, "accelerators_per_node": 8, "node_base_w": 2500, "swing_w": 30000, "swing_seal": "off"},
		"accelerator": {"peak_w": 700, "floor_w": 230, "idle_w": 80},
		"jobs": [{"name": "j", "count": 1, "accelerators": 16, "work_s": 55, "period_s": 4, "compute_w": 700, "exchange_w": 500}],
		"events": [{"at_s": 15, "do": "set_cap", "cap_w": 10700}]}`)
	w.RunUntil(120 * time.Second)
	outcome := w.Plant.Outcomes()[0]
	truth := (outcome.Ended - outcome.Started).Seconds() - outcome.WorkS
	if !outcome.Done || truth < 8 {
		t.Fatalf("the job lost %.1f s: %+v", truth, outcome)
	}
	said := w.Controller(w.Leader()).State().Job(w.JobID(0)).Slowed.By
	if least, most := said.Range(); truth < least.Seconds() || truth > most.Seconds() {
		t.Errorf("it lost %.1f s, and says %v, from %v to %v", truth, said.Total(), least, most)
	}
}
