package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"splay/internal/power/level"
)

// raisedAt70 has jobs that want 150 kW, and a cap that is raised from 100 kW to more than that.
const raisedAt70 = `{"duration_s": %d, "settle_s": 45, "site": {"cap_w": 100000, "nodes": 12, "accelerators_per_node": 8, "feeders": 2 %s},
	"jobs": [{"name": "j", "count": 96, "accelerators": 1, "duty": 0.9}], "events": [{"at_s": 70, "do": "set_cap", "cap_w": 200000}]}`

func TestTheStatusGivesTheWholeRiseToARaisedCap(t *testing.T) {
	t.Parallel()
	w := watch(t, raisedAt70, 130, "")
	w.RunUntil(69 * time.Second)
	before := w.site().History
	for at := 90 * time.Second; at < 128*time.Second; at += time.Second {
		w.RunUntil(at)
		news := w.site()
		last := news.History[len(news.History)-1]
		if rise := last.Draw - before[len(before)-1].Draw; rise < news.SwingBudget/2 || news.Swing < rise || news.Swing > news.SwingBudget ||
			last.Returning || news.Allowed.Cap > 0 {
			t.Fatalf("at %v the draw has risen by %v, and the swing is %v with a bound of %v", at, rise, news.Swing, news.SwingBound)
		}
	}
}

func TestARaisedCapIsReachedByAnOperatorsBudget(t *testing.T) {
	t.Parallel()
	got := judged(t, raisedAt70, 400, `, "swing_w": 30000`)
	if !got.Held() || got.SwingW >= 30_000 || got.LateGoodput < 0.95 {
		t.Errorf("swung by %.0f W, and the goodput came to %.3f: %v", got.SwingW, got.LateGoodput, got.Promises)
	}
}

func TestStallsAreNotTakenForARhythm(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		seed   int
		starts []int
	}{"two": {1, []int{70, 140}}, "two that catch some jobs at one instant": {12, []int{70, 140}}, "three": {1, []int{50, 110, 170}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			starts := c.starts
			events := `{"at_s": 1, "do": "set_telemetry_lag", "lag_ms": 100}`
			for _, at := range starts {
				events += fmt.Sprintf(`, {"at_s": %d, "do": "stall", "for_s": 20}`, at)
			}
			w := watch(t, `{"seed": %d, "duration_s": 280, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8},
				"jobs": [{"name": "j", "count": 48, "accelerators": 2, "duty": 0.7, "period_s": 3}], "events": [%s]}`, c.seed, events)
			last := time.Duration(starts[len(starts)-1]) * time.Second
			w.RunUntil(last)
			before := w.site().Coherence.Delayed
			for at := last + 40*time.Second; at < last+100*time.Second; at += time.Second {
				w.RunUntil(at)
				for _, c := range w.site().Coherence.Cohorts {
					if c.Locked && c.Cycles > 1 {
						t.Fatalf("at %v, %d jobs are in step with a period of %v", at, c.Jobs, c.Period)
					}
				}
			}
			// The stall has put the jobs' cycles in step, and it takes half a cycle each to part them.
			if each := (w.site().Coherence.Delayed - before) / 48; each > 3*time.Second {
				t.Errorf("the jobs were delayed by %v each", each)
			}
		})
	}
}

func TestBallastHasItsTrueReasonExactlyWhileItBurns(t *testing.T) {
	t.Parallel()
	for _, capW := range []int{80_000, 110_000, 192_000} {
		w := watch(t, `{"duration_s": 200, "site": {"cap_w": %d, "nodes": 12, "accelerators_per_node": 8},
			"jobs": [{"name": "j", "count": 40, "accelerators": 2, "duty": 0.7, "period_s": 3}], "events": [{"at_s": 70, "do": "stall", "for_s": 100}]}`, capW)
		burnt := 0.0
		for at := 60 * time.Second; at < 200*time.Second; at += 500 * time.Millisecond {
			w.RunUntil(at)
			news := w.site()
			watts, why := news.Feeders[0].Ballast, news.Burning()
			stalled := at > 76*time.Second && at < 170*time.Second
			if (watts > 0) != (why != level.NotBurning) || stalled && watts > 0 && why != level.ForStalledJobs {
				t.Fatalf("under a cap of %d W, %v burns at %v for the reason %d", capW, watts, at, why)
			}
			burnt = math.Max(burnt, float64(watts))
		}
		if burnt == 0 {
			t.Errorf("under a cap of %d W, nothing burnt", capW)
		}
	}
}
