package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/record"
)

// The jobs that end have 60 accelerators, which idle at 300 W and have a peak of 2 kW. They take some seconds to stop, and leave no job that swings.
// No ballast holds their fall. In each second the status must pass its bound if, and only if, the true draw has broken the promise.
func TestTheStatusAllowsForWhatEndedJobsDrew(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		capW        int
		shape       string
		least, most site.Watts
	}{
		"idle":        {160_000, `"compute_w": 300, "exchange_w": 300`, 0, 3000},
		"busy":        {160_000, `"compute_w": 1400, "exchange_w": 600`, 66_000, 70_000},
		"a tight cap": {90_000, `"compute_w": 1400, "exchange_w": 1400`, 30_000, 60_000},
	} {
		for _, budget := range []site.Watts{0, 15_000} {
			t.Run(fmt.Sprint(name, ", budget ", budget), func(t *testing.T) {
				t.Parallel()
				// Jobs with no swing have no 3 U by which to settle, so the site begins under a budget.
				w := watch(t, `{"duration_s": 150, "site": {"cap_w": %d, "nodes": 10, "accelerators_per_node": 8, "swing_w": 15000}, "accelerator": {"ballast": false},
					"jobs": [{"name": "stay", "count": 10, "accelerators": 2, "compute_w": 1400, "exchange_w": 1400}, {"name": "go", "count": 30, "accelerators": 2, %s}],
					"events": [{"at_s": 130, "do": "cancel", "group": "go"}]}`, c.capW, c.shape)
				w.RunUntil(60 * time.Second)
				w.Propose(state.Command{SetSwing: &state.SetSwing{Budget: &budget}}, func(state.Result) {})
				over := map[time.Duration]bool{}
				for at := 131 * time.Second; at <= 150*time.Second; at += time.Second {
					w.RunUntil(at)
					// Where 3 U is next to 0, the draw must stay within the first budget.
					over[at] = w.site().Swing > max(w.site().SwingBound, 15_000+w.site().Allowed.Ended)
				}
				if got := w.site().Allowed.Ended; budget == 0 && (got < c.least || got > c.most) || budget > 0 && got > 0 {
					t.Errorf("%v is allowed, want %v to %v, or none under a budget", got, c.least, c.most)
				}
				run := finish(t, w.World)
				for at, said := range over {
					// Telemetry is up to a second old.
					if was, is := brokenAt(run, at-time.Second, budget), brokenAt(run, at, budget); said != was && said != is {
						t.Errorf("at %v the status says that the swing is over its bound: %t; it is %.0f W", at, said, run.Swing(at-time.Minute, at))
					}
				}
			})
		}
	}
}

// brokenAt reports whether the minute up to an instant has passed an operator's budget, or else 3 U while a job that swings still runs.
func brokenAt(run *record.Run, at time.Duration, budget site.Watts) bool {
	swing := run.Swing(at-time.Minute, at)
	if budget > 0 {
		return swing > float64(budget)
	}
	swings := slices.ContainsFunc(run.Jobs, func(job record.Job) bool { return job.Group.SwingW() > 0 && job.Ended > at })
	return swings && swing > 3*run.Judge().UnitW
}
