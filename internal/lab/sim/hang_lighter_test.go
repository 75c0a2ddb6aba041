package sim

import (
	"testing"
	"time"

	"splay/test/openbug"
)

// lighterWorkIsEnded has a job train at 2,000 W with exchanges at 500 W, and at times draw some steady watts for four spans.
func lighterWorkIsEnded(t *testing.T, swing string, watts int) bool {
	t.Helper()
	w := watch(t, `{"duration_s": 220, "site": {"cap_w": 48000, "nodes": 3, "accelerators_per_node": 8%s},
		"accelerator": {"sensor_noise": 0.02},
		"jobs": [{"name": "evaluates", "count": 1, "accelerators": 16, "period_s": 3, "retries": 2, "stall_after_s": 15,
				"long_pause": {"every": 40, "seconds": 60, "draw_w": %d}},
			{"name": "works", "count": 2, "accelerators": 4}]}`, swing, watts)
	w.RunUntil(219 * time.Second)
	return w.Controller(w.Leader()).State().Job(w.JobID(0)).AttemptNumber != 1
}

func TestLighterWorkBeneathBallastIsNoHang(t *testing.T) {
	t.Parallel()
	for seal, watts := range map[string]int{"on": 1400, "off": 1000} {
		if lighterWorkIsEnded(t, `, "swing_w": 8000, "swing_seal": "`+seal+`"`, watts) {
			t.Errorf("with the seal %s, work at %d W was ended", seal, watts)
		}
	}
}

func TestLighterWorkOverAnExchangesDrawIsNoHang(t *testing.T) {
	t.Parallel()
	if lighterWorkIsEnded(t, ``, 700) {
		t.Error("work at 700 W of 2,000 W was ended")
	}
}

func TestWorkThatDrawsAsAnExchangeDoesIsNoHang(t *testing.T) {
	t.Parallel()
	ended := lighterWorkIsEnded(t, ``, 500)
	openbug.Expect(t, "very light work is ended as hung", ended, "work at 500 W of 2,000 W was ended: %t", ended)
}
