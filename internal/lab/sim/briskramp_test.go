package sim

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/lab/record"
)

// The order takes away a budget and a third, and gives ample notice.
const curtailedUnderABudget = `{"duration_s": 330, "settle_s": 40,
	"site": {"cap_w": 105000, "nodes": 8, "accelerators_per_node": 8, "feeders": 2, "swing_w": 18000 %s}, %s
	"jobs": [{"name": "batch", "count": 32, "accelerators": 2, "exchange_w": 1100}],
	"events": [{"at_s": 190, "do": "curtail", "cap_w": 81000, "ramp_s": 5, "notice_s": 180, "for_s": 20}]}`

func meanDraw(run *record.Run, fromS, untilS int) (watts float64) {
	for _, row := range run.Power[10*fromS : 10*untilS] {
		watts += row.DrawW / float64(10*(untilS-fromS))
	}
	return watts
}

func TestACurtailmentsRampsUseMostOfTheBudget(t *testing.T) {
	t.Parallel()
	for name, site := range map[string]string{"plain": ``, "rated": `, "surge": {"ratio": 1.2, "seconds": 8}`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := finish(t, begin(t, 0, curtailedUnderABudget, site, ``))
			keeps(t, run.Judge(), "curtail", "cap", "swing")
			fall := meanDraw(run, 110, 120) - meanDraw(run, 170, 180)
			rise := meanDraw(run, 265, 275) - meanDraw(run, 205, 215)
			if min(fall, rise) < 0.6*18000 {
				t.Errorf("under a budget of 18 kW, the draw fell by %.0f W in a minute, and rose by %.0f W", fall, rise)
			}
		})
	}
}

func TestARampDownLeavesRoomForDipsThatBallastCannotFill(t *testing.T) {
	t.Parallel()
	course := func(hardware string) (down, up time.Duration) {
		order := leaderState(begin(t, 12, curtailedUnderABudget, ``, hardware)).Curtailments()[0]
		return order.Course.Down, order.Course.Up
	}
	filledDown, filledUp := course(``)
	for _, hardware := range []string{`"accelerator": {"ballast": false},`, `"actual": {"filler": "yielding"},`} {
		if down, up := course(hardware); down < filledDown*3/2 || up != filledUp {
			t.Errorf("with %s the ramps take %v and %v, and otherwise %v and %v", hardware, down, up, filledDown, filledUp)
		}
	}
}

// The ramp takes over half of the budget, and the wide job's rest nearly all of it.
func TestAWideJobsRestDuringARampKeepsTheBudget(t *testing.T) {
	holdsOnSeeds(t, `{"duration_s": 260, "settle_s": 60,
		"site": {"cap_w": 300000, "nodes": 20, "accelerators_per_node": 8, "feeders": 2, "swing_w": 56000, "surge": {"ratio": 1.2, "seconds": 8}},
		"accelerator": {"actuation_ms": 180, "overshoot": 0.04, "sensor_lag_ms": 80, "sensor_noise": 0.015},
		"jobs": [{"name": "wide", "count": 1, "accelerators": 32, "period_s": 24, "duty": 0.55, "jitter": 0.3, "priority": 2},
			{"name": "batch", "count": 32, "accelerators": 4, "period_s": [15, 30], "jitter": 0.3, "compute_w": 1700}],
		"events": [{"at_s": 230, "do": "curtail", "cap_w": 235000, "ramp_s": 60, "notice_s": 130, "for_s": 30}]}`, 4)
}

// The curtailment has 5 kW above the floors, and the jobs need 12.8 kW for the least level.
func TestAJobTakesThePlaceOfOneThatEndsDuringACurtailment(t *testing.T) {
	t.Parallel()
	w := begin(t, 50, `{"duration_s": 60, "site": {"cap_w": 80000, "nodes": 10, "accelerators_per_node": 4, "swing_w": 80000},
		"jobs": [{"name": "long", "count": 7, "accelerators": 4}, {"name": "brief", "count": 1, "accelerators": 4, "work_s": 20},
			{"name": "late", "count": 2, "accelerators": 4, "submit_s": 15}],
		"events": [{"at_s": 10, "do": "curtail", "cap_w": 29000, "notice_s": 5, "for_s": 100}]}`)
	if s := leaderState(w); s.Count(state.Done) != 1 || s.Count(state.Running) != 8 || s.Count(state.Queued) != 1 {
		t.Errorf("%d jobs are done, %d run and %d wait; want 1, 8 and 1", s.Count(state.Done), s.Count(state.Running), s.Count(state.Queued))
	}
}
