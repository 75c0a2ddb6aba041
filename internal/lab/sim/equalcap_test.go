package sim

import (
	"testing"
	"time"
)

// This file has small sites on which splay was once far slower than one fixed limit on every accelerator.

func TestALargeJobStartsAtFullSpeedUnderSensorsThatGiveAMean(t *testing.T) {
	t.Parallel()
	run := finish(t, begin(t, 0, `{"duration_s": 150, "settle_s": 60, "site": {"cap_w": 200000, "nodes": 12, "accelerators_per_node": 8, "feeders": 3},
		"accelerator": {"sensor_average_ms": 800, "sensor_noise": 0.015, "actuation_ms": 180, "sensor_lag_ms": 80, "ballast": false},
		"actual": {"write_ms": [3, 8], "actuation_ms": [30, 70], "raise_extra_ms": 80, "settle_ms": 40},
		"jobs": [{"name": "trials", "count": 12, "accelerators": 1, "period_s": 0.6, "duty": 0.75, "jitter": 0.04, "compute_w": 1900, "exchange_w": 800},
			{"name": "trainer", "count": 1, "accelerators": 72, "period_s": 4.5, "exchange_w": 620, "submit_s": 80}]}`))
	keeps(t, run.Judge(), "swing")
	if speed := run.Jobs[12].ProgressS / 70; speed < 0.93 {
		t.Errorf("it ran at %.2f of its speed", speed)
	}
}

func TestALargeJobThatStartsAsTheCapIsRaisedLeavesItsFloor(t *testing.T) {
	t.Parallel()
	run := finish(t, begin(t, 0, `{"duration_s": 120, "settle_s": 45, "site": {"cap_w": 53000, "nodes": 8, "accelerators_per_node": 8},
		"jobs": [{"name": "shell", "count": 3, "accelerators": 1, "exchange_w": 1100},
			{"name": "trainer", "count": 1, "accelerators": 32, "exchange_w": 1100, "submit_s": 60.1}],
		"events": [{"at_s": 60, "do": "set_cap", "cap_w": 128000}]}`))
	keeps(t, run.Judge(), "swing")
	if speed := run.Jobs[3].ProgressS / 60; speed < 0.93 {
		t.Errorf("it ran at %.2f of its speed", speed)
	}
}

func TestADrawClimbsByMostOfTheBudgetUnderSensorsThatGiveAMean(t *testing.T) {
	t.Parallel()
	run := finish(t, begin(t, 0, `{"duration_s": 260, "settle_s": 40, "accelerator": {"sensor_average_ms": 1000},
		"site": {"cap_w": 50000, "nodes": 8, "accelerators_per_node": 8, "feeders": 2, "swing_w": 15000},
		"jobs": [{"name": "batch", "count": 64, "accelerators": 1, "exchange_w": 1200}], "events": [{"at_s": 50, "do": "set_cap", "cap_w": 130000}]}`))
	keeps(t, run.Judge(), "swing")
	if rise := (meanDraw(run, 250, 260) - meanDraw(run, 70, 80)) / 3; rise < 0.65*15000 {
		t.Errorf("under a budget of 15 kW, the draw rose by %.0f W a minute", rise)
	}
}

// One fixed limit would run the light jobs at full speed.
func TestASmallPriorityInTheQueueDoesNotFloorLightJobs(t *testing.T) {
	t.Parallel()
	const length = 100 * time.Second
	run := finish(t, begin(t, 0, `{"duration_s": %v, "site": {"cap_w": 132000, "nodes": 12, "accelerators_per_node": 8, "feeders": 2},
		"jobs": [{"name": "main", "count": 4, "accelerators": 12, "priority": 4, "duty": 0.85}, {"name": "usual", "count": 7, "accelerators": 4, "duty": 0.85},
			{"name": "scavenger", "count": 10, "accelerators": 2, "priority": -4, "compute_w": 1400, "duty": 0.8}]}`, length.Seconds()))
	for _, job := range run.Jobs {
		if speed := job.ProgressS / length.Seconds(); job.Group.Priority < 0 && speed < 0.87 {
			t.Errorf("%s ran at %.2f of its speed", job.Name, speed)
		}
	}
}
