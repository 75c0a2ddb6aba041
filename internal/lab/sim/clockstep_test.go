package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/power/wire"
)

// eachStep runs a test for steps in both directions, on sites with and without allocators. Those learn of a step later
// than the leader does, and in two messages, so each seed has another order of events.
func eachStep(t *testing.T, test func(t *testing.T, w *World, step time.Duration)) {
	for _, step := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		for seed := range 6 {
			t.Run(fmt.Sprint(step, "/", seed), func(t *testing.T) {
				parsed, err := scenario.Parse(fmt.Appendf(nil, `{
					"duration_s": 3600, "seed": %d,
					"site": {"cap_w": 40000, "nodes": 2, "accelerators_per_node": 8, "controllers": 3},
					"jobs": [{"name": "busy", "count": 4, "accelerators": 4, "period_s": 2, "duty": 0.9, "preemptible": true}]
				}`, seed+1))
				if err != nil {
					t.Fatal(err)
				}
				w, err := New(parsed, Options{Allocators: min(seed, 2)})
				if err != nil {
					t.Fatal(err)
				}
				w.RunUntil(5*time.Second + time.Duration(seed)*17*time.Millisecond)
				test(t, w, step)
			})
		}
	}
}

func TestAStepOfTheClockShedsNoJobForALaterCurtailment(t *testing.T) {
	eachStep(t, func(t *testing.T, w *World, step time.Duration) {
		order := state.Interval{Watts: 6000, In: 30 * time.Minute, For: time.Hour}
		w.Propose(state.Command{Curtail: &state.Curtail{Key: "k", Intervals: []state.Interval{order}}}, func(state.Result) {})
		w.RunUntil(w.Now() + 5*time.Second)
		marked := func(job *state.Job) bool { return job.Shedding.At != 0 }
		if !slices.ContainsFunc(slices.Collect(leaderState(w).Jobs(state.Running)), marked) {
			t.Fatal("no job is to be shed")
		}

		restartWith(w, time.Second, step, step, step)
		w.RunUntil(w.Now() + 20*time.Second)

		for job := range leaderState(w).Jobs(state.Queued, state.Running, state.Stopping) {
			if job.State != state.Running || job.AttemptNumber != 1 {
				t.Errorf("job %d is %v at attempt %d: %+v", job.ID, job.State, job.AttemptNumber, job.Events)
			}
		}
	})
}

func TestTheLeadersPictureOfTheDrawGoesOnAfterAStepOfTheClock(t *testing.T) {
	eachStep(t, func(t *testing.T, w *World, step time.Duration) {
		restartWith(w, time.Second, step, step, step)
		w.RunUntil(w.Now() + 10*time.Second)
		// An allocator that has yet to take the new clock sends this. It seldom wins that race by itself.
		w.Visit(w.Leader(), func(now mono.Time, c *controller.Controller) {
			c.Telemetry(now, &wire.Telemetry{From: 101, At: c.Time(now).Add(-step), Nodes: 2, Draw: 4800})
		})
		w.RunUntil(w.Now() + 10*time.Second)

		status, _ := w.Status(w.Leader())
		news, _ := w.Controller(w.Leader()).SiteNews()
		for id, feeder := range news.Feeders {
			if age := status.Clocks.Site.Sub(feeder.At); age.Abs() > 2*time.Second {
				t.Errorf("feeder %d's draw is dated %v ago", id, age)
			}
		}
		if len(news.Feeders) == 0 {
			t.Error("no feeder is heard")
		}
	})
}
