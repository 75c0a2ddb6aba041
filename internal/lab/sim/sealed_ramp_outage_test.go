package sim

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
)

func TestAnOutageThatEndsInARampKeepsAGridsLimit(t *testing.T) {
	t.Parallel()
	w := begin(t, 38, `{"duration_s": 95, "site": {"cap_w": 60000, "nodes": 4, "accelerators_per_node": 8, "swing_w": 1e6, "grid": [{"window_s": 5, "swing_w": 8000}]},
		"jobs": [{"name": "a", "count": 4, "accelerators": 8, "period_s": [2, 4]}], "events": [{"at_s": 50, "for_s": 3, "do": "pause", "target": "controllers:3"}]}`)
	interval := state.Interval{Watts: 36_000, In: 42 * time.Second, For: time.Hour}
	w.Propose(state.Command{Curtail: &state.Curtail{Ramp: 40 * time.Second, Intervals: []state.Interval{interval}}}, func(state.Result) {})
	run, swing := recordOf(t, w), 0.0
	for from := 40 * time.Second; from < 90*time.Second; from += time.Second {
		swing = max(swing, run.Swing(from, from+5*time.Second))
	}
	if swing > 8000 {
		t.Errorf("the draw moved by %.0f W", swing)
	}
}

// steepestRamp orders 40 kW by 100 s on a sealed site of four nodes, which splay reaches by a ramp of 33 s.
func steepestRamp(t *testing.T, feeders int, event string) *World {
	w := begin(t, 40, `{"duration_s": 155, "site": {"cap_w": 60000, "nodes": 4, "feeders": %d, "accelerators_per_node": 8, "swing_w": 1e6, "grid": [{"window_s": 5, "swing_w": 6000}]},
		"jobs": [{"name": "a", "count": 4, "accelerators": 8, "period_s": [2, 4]}], "events": [{%s}]}`, feeders, event)
	interval := state.Interval{Watts: 40_000, In: time.Minute, For: time.Hour}
	w.Propose(state.Command{Curtail: &state.Curtail{Intervals: []state.Interval{interval}}}, func(state.Result) {})
	return w
}

func TestAnyOutageAroundTheSteepestRampKeepsAGridsLimit(t *testing.T) {
	for _, c := range []struct {
		feeders    int
		do, target string
		at, lasts  int
	}{
		{1, "kill", "controllers:3", 70, 12},
		{1, "pause", "controllers:3", 50, 20},
		{2, "pause", "controllers:3", 85, 30},
		{1, "isolate", "nodes:4", 70, 12},
		{2, "isolate", "nodes:4", 80, 60},
		{1, "isolate", "nodes:2", 80, 60},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := steepestRamp(t, c.feeders, fmt.Sprintf(`"at_s": %d, "for_s": %d, "do": %q, "target": %q`, c.at, c.lasts, c.do, c.target))
			w.RunUntil(150 * time.Second)
			if inForce := w.Controller(w.Leader()).State().Book().InForce; inForce != 40_000 {
				t.Errorf("%v is in force", inForce)
			}
			run := recordOf(t, w)
			for from := 42 * time.Second; from < 150*time.Second; from += time.Second / 2 {
				if swing := run.Swing(from, from+5*time.Second); swing > 6000 {
					t.Fatalf("the draw moved by %.0f W from %v", swing, from)
				}
			}
		})
	}
}

func TestASealedSiteMakesRoomForANodeThatStaysSilentInARamp(t *testing.T) {
	for name, c := range map[string]struct {
		silent int
		by     time.Duration
	}{
		"it never heard of the order": {35, 100 * time.Second},
		"it keeps the ramp alone":     {75, 115 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := steepestRamp(t, 1, fmt.Sprintf(`"at_s": %d, "do": "isolate", "target": "nodes:1"`, c.silent))
			w.RunUntil(c.by)
			if inForce := w.Controller(w.Leader()).State().Book().InForce; inForce != 40_000 {
				t.Errorf("%v is in force", inForce)
			}
		})
	}
}

// worstSwing returns the widest swing of any 5 s from the first order of steepestRamp on.
func worstSwing(t *testing.T, w *World) (swing float64) {
	run := recordOf(t, w)
	for from := 42 * time.Second; from < 150*time.Second; from += time.Second / 2 {
		swing = max(swing, run.Swing(from, from+5*time.Second))
	}
	return swing
}

func curtailIn(w *World, watts site.Watts, in time.Duration) {
	interval := state.Interval{Watts: watts, In: in, For: time.Hour}
	w.Propose(state.Command{Curtail: &state.Curtail{Intervals: []state.Interval{interval}}}, func(state.Result) {})
}

func TestASecondOrderDuringAPartitionKeepsAGridsLimit(t *testing.T) {
	for name, c := range map[string]struct {
		cutOffS, orderedS int
		watts             site.Watts
		in                time.Duration
	}{
		"a later one, in the ramp":      {70, 88, 50_000, 2 * time.Hour},
		"a later one, before the ramp":  {50, 55, 50_000, 2 * time.Hour},
		"a deeper one, in half an hour": {70, 88, 36_000, 30 * time.Minute},
		"one that the first meets":      {70, 88, 50_000, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := steepestRamp(t, 1, fmt.Sprintf(`"at_s": %d, "for_s": %d, "do": "isolate", "target": "nodes:2"`, c.cutOffS, 95-c.cutOffS))
			w.RunUntil(time.Duration(c.orderedS) * time.Second)
			curtailIn(w, c.watts, c.in)
			if swing := worstSwing(t, w); swing > 6000 {
				t.Errorf("the draw moved by %.0f W", swing)
			}
		})
	}
}

func TestARestartOfEveryControllerDuringAPartitionKeepsAGridsLimit(t *testing.T) {
	t.Parallel()
	w := steepestRamp(t, 1, `"at_s": 70, "for_s": 25, "do": "isolate", "target": "nodes:2"`)
	w.RunUntil(80 * time.Second)
	restart := w.Hit(scenario.Kill, ControllerProcess(1), ControllerProcess(2), ControllerProcess(3))
	w.RunUntil(82 * time.Second)
	restart()
	if swing := worstSwing(t, w); swing > 6000 {
		t.Errorf("the draw moved by %.0f W", swing)
	}
}

// The silent node keeps the first order alone, and knows nothing of the second.
func TestASecondOrderIsMetOnTimeBesideANodeThatNeverHeardOfIt(t *testing.T) {
	t.Parallel()
	const deeper, by = 31_000, 100 * time.Second
	w := steepestRamp(t, 1, `"at_s": 70, "do": "isolate", "target": "nodes:2"`)
	w.RunUntil(75 * time.Second)
	curtailIn(w, deeper, by-w.Now())
	w.RunUntil(by)
	for _, row := range recordOf(t, w).Power[by/record.Interval:] {
		if row.DrawW > deeper {
			t.Fatalf("the site draws %.0f W", row.DrawW)
		}
	}
}
