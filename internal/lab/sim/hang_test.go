package sim

import (
	"strings"
	"testing"
	"time"
)

// The site is sealed, so ballast takes the giant's place, and only the throttle flags can show that it no longer works.
func TestAGiantThatHangsUnderBallastIsRestartedAtItsSpan(t *testing.T) {
	t.Parallel()
	w := watch(t, `{"duration_s": 230, "site": {"cap_w": 96000, "nodes": 12, "accelerators_per_node": 4, "node_base_w": 2400, "swing_w": 16000,
			"grid": [{"window_s": 5, "swing_w": 9600}]},
		"accelerator": {"peak_w": 2000, "floor_w": 654, "idle_w": 200, "actuation_ms": 230, "overshoot": 0.05, "sensor_lag_ms": 100, "sensor_noise": 0.02},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 36, "period_s": 5, "duty": 0.75, "retries": 1, "stall_after_s": 30},
			{"name": "small", "count": 3, "accelerators": 4}],
		"events": [{"at_s": 180, "do": "hang", "group": "giant"}]}`)
	for _, step := range []struct{ at, attempt uint32 }{{207, 1}, {213, 2}} {
		at, want := step.at, step.attempt
		w.RunUntil(time.Duration(at) * time.Second)
		if job := w.Controller(w.Leader()).State().Job(w.JobID(0)); job.AttemptNumber != want {
			t.Fatalf("at %d s the giant is %v in attempt %d, want %d", at, job.State, job.AttemptNumber, want)
		}
	}
}

func TestAHangIsShownButNotEndedUnasked(t *testing.T) {
	t.Parallel()
	w := watch(t, `{"duration_s": 150, "site": {"cap_w": 32000, "nodes": 3, "accelerators_per_node": 8},
		"jobs": [{"name": "hangs", "count": 1, "accelerators": 16}, {"name": "works", "count": 2, "accelerators": 4}],
		"events": [{"at_s": 60, "do": "hang", "group": "hangs"}, {"at_s": 100, "do": "kill", "target": "leader"}]}`)
	w.RunUntil(150 * time.Second)
	if why := w.job(0).Why; !strings.HasPrefix(why, "hung: no rank has computed for 1m") {
		t.Errorf("the job is told %q", why)
	}
}
