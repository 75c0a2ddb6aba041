package sim

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/lab/record"
)

// A rising site has 216 nodes, of which 152 run jobs at their floors as it is sealed. Each accelerator may move by 333 W in a minute, and by 200 W in 5 s.
const (
	risingCards = 216 * 4
	smallGangs  = `{"name": "gang", "count": 76, "accelerators": 8, "even": true, "exchange_w": 500, "period_s": [2, 10]}`
)

// riseOf runs a standing site that is sealed from its start, and requires that it keep its limits throughout.
func riseOf(t *testing.T, seed, durationS int, wiring, jobs, events string) *record.Run {
	t.Helper()
	w, err := New(parse(t, `{"seed": %d, "duration_s": %d, "settle_s": 1, %s,
		"site": {"cap_w": 1728000, "nodes": 216, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 1, "wiring": [%s],
			"swing_w": 288000, "grid": [{"window_s": 5, "swing_w": 172800}], "limits_from_s": 0.1},
		"network": {"delay_ms": 0, "jitter_ms": 0}, "jobs": [%s], "events": [%s]}`,
		seed, durationS, unevenCards, wiring, jobs, events), Options{Cold: true, StandFrom: 1, Allocators: 1})
	if err != nil {
		t.Fatal(err)
	}
	run := finish(t, w)
	for from := time.Duration(0); from < time.Duration(durationS)*time.Second; from += time.Second {
		if swing := run.Swing(from, from+time.Minute); swing > 288000 {
			t.Fatalf("on seed %d the draw moved by %.0f W in the minute from %v", seed, swing, from)
		}
	}
	return run
}

// risen returns how far the draw of each accelerator has risen by a run's last second.
func risen(run *record.Run) float64 {
	var rise float64
	for i := range 10 {
		rise += run.Power[len(run.Power)-1-i].DrawW - run.Power[i].DrawW
	}
	return rise / 10 / risingCards
}

// Under racks, a new agent has no allocation yet as its feeder begins to rest.
func TestAStandingSiteRisesByMostOfItsBudgetInItsFirstMinute(t *testing.T) {
	t.Parallel()
	if rise := risen(riseOf(t, 1, 25, `{"name": "rack", "nodes": 18, "hard_w": 177840}`, smallGangs, "")); rise < 240 {
		t.Errorf("each accelerator has risen by %.0f W", rise)
	}
}

// The keeper has counted the nodes from idle to peak at 30 s, and has left them out as steady or pooled by 70 s.
func TestAFeederWhoseAgentsStartLateRisesAtOnce(t *testing.T) {
	t.Parallel()
	for _, lateS := range []int{30, 70} {
		late := fmt.Sprintf(`{"at_s": 0, "do": "kill", "target": "feeder:0", "for_s": %d}`, lateS)
		if rise := risen(riseOf(t, 1, lateS+25, "", smallGangs, late)); rise < 240 {
			t.Errorf("25 s after its agents started at %d s, each accelerator has risen by %.0f W", lateS, rise)
		}
	}
}

// No reading has shown how low the giant's rests took the draw before its agents started.
func TestAGiantThatRanUnheardRisesWithinTheBudget(t *testing.T) {
	t.Parallel()
	const giant = `{"name": "giant", "count": 1, "accelerators": 608, "even": true, "exchange_w": 500, "period_s": 4, "duty": 0.75}`
	if rise := risen(riseOf(t, 1, 95, "", giant, `{"at_s": 0, "do": "kill", "target": "feeder:0", "for_s": 70}`)); rise < 100 {
		t.Errorf("each accelerator has risen by %.0f W", rise)
	}
}
