package sim

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/record"
)

// The first jobs use up the minute's budget, as they climb. A new primary then counts that climb for a whole minute more.
func TestRunningJobsMakeRoomInTheCorridorForOneThatWaits(t *testing.T) {
	t.Parallel()
	for submitS, events := range map[int]string{20: "", 35: `{"at_s": 20, "do": "kill", "target": "controllers:3", "for_s": 3}`} {
		run, _ := runSealed(t, `{"duration_s": 130, "site": {%s}, "jobs": [{"name": "a", "count": 4, "accelerators": 12, "submit_s": 3},
			{"name": "b", "count": 1, "accelerators": 32, "submit_s": %d}], "events": [%s]}`, giantSite, submitS, events)
		got, last := run.Judge(), run.Jobs[len(run.Jobs)-1]
		if !got.Held() || last.State != record.Running || last.Started-last.Submitted > 5*time.Second {
			t.Errorf("the job of %d s is %s, having started at %v, and %v", submitS, last.State, last.Started, got.Promises)
		}
	}
}

// slowestBesideAGiant returns the speed of the slowest job, two minutes after a giant has started on rough cards whose throttle
// flags are missed at some rate. The corridor is narrow while it rises, so the least draws hide what the other jobs draw.
func slowestBesideAGiant(t *testing.T, flagMissed float64) float64 {
	run, _ := runSealed(t, `{"duration_s": 200, "settle_s": 140,
		"site": {"cap_w": 288000, "nodes": 36, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 1, "controllers": 3,
			"swing_w": 48000, "grid": [{"window_s": 5, "swing_w": 28800}]},
		"accelerator": {"peak_w": 2000, "floor_w": 654, "idle_w": 200, "actuation_ms": 230, "overshoot": 0.05, "sensor_lag_ms": 100, "sensor_noise": 0.02},
		"actual": {"overshoot": 0.02, "sensor_lag_ms": 50, "sensor_hold_ms": 100, "sensor_bias": 0.03, "flag_late_ms": 100, "flag_missed": %v,
			"flag_false": 0.01, "write_ms": [2, 10], "actuation_ms": [20, 90], "settle_ms": 60, "raise_extra_ms": 100, "card_spread": 0.05},
		"jobs": [{"name": "small", "count": 25, "accelerators": 4, "even": true, "period_s": [2, 10], "jitter": 0.03, "exchange_w": 500},
			{"name": "giant", "count": 1, "accelerators": 40, "even": true, "period_s": 4, "duty": 0.75, "jitter": 0.03, "exchange_w": 500, "submit_s": 25}]}`, flagMissed)
	got := run.Judge()
	if !got.Held() {
		t.Fatal(got.Promises)
	}
	return got.SlowestJob
}

func TestAJobThatItsLeastDrawHidesKeepsItsLimit(t *testing.T) {
	t.Parallel()
	if speed := slowestBesideAGiant(t, 0.2); speed < 0.8 {
		t.Errorf("a job runs at %.3f", speed)
	}
}

func TestAJobThatItsLeastDrawHidesKeepsItsLimitWithNoThrottleFlags(t *testing.T) {
	t.Parallel()
	speed := slowestBesideAGiant(t, 1)
	if speed < 0.8 {
		t.Errorf("a job runs at %.3f", speed)
	}
}

// The corridor is so narrow that it hides every job, and they all stall for good.
func TestAHiddenJobThatHasStoppedIsNotBurntForWithNoThrottleFlags(t *testing.T) {
	t.Parallel()
	w := begin(t, 60, `{"duration_s": 1300, "settle_s": 70, "actual": {"flag_missed": 1},
		"site": {"cap_w": 24000, "nodes": 4, "accelerators_per_node": 4, "swing_w": 24000, "swing_seal": "on"},
		"jobs": [{"name": "a", "count": 16, "accelerators": 1, "exchange_w": 500}], "events": [{"at_s": 200, "do": "stall", "for_s": 1100}]}`)
	w.Propose(state.Command{SetSwing: &state.SetSwing{Budget: new(site.Watts(800))}}, func(state.Result) {})
	power := finish(t, w).Power
	if before, after := power[1900].DrawW, power[len(power)-1].DrawW; after > 0.9*before {
		t.Errorf("the site drew %.0f W before the stall, and still draws %.0f W", before, after)
	}
}
