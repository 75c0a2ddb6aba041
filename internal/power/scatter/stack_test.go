package scatter_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
	"splay/internal/power/scatter"
)

// A sweep that works on until its turn keeps the promise through its first checkpoint, without ballast.
func TestJobsThatTakeTurnsDoNotCheckpointTogether(t *testing.T) {
	for within, together := range map[string]bool{``: true, `, "within_s": 60`: false} {
		got := judge(t, `{
			"duration_s": 150, "settle_s": 50, "accelerator": {"ballast": false},
			"site": {"cap_w": 768000, "nodes": 48, "accelerators_per_node": 8},
			"jobs": [{"name": "sweep", "count": 96, "accelerators": 4, "period_s": 2, "duty": 0.7, "start": "locked",
				"long_pause": {"every": 35, "seconds": 6%s}}]}`, within)
		if got.SwingUnits > 3 != together {
			t.Errorf("with %q the swing is %.2f U", within, got.SwingUnits)
		}
	}
}

// A stall locks a sweep's cycles, and that is undone. It is no sign that they will pause together again.
func TestAStallIsNoRecurringPause(t *testing.T) {
	for name, jobs := range map[string]string{"a sweep": `2`, "unlike jobs": `[1.8, 2.2]`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse(fmt.Appendf(nil, `{
				"duration_s": 150, "site": {"cap_w": 768000, "nodes": 48, "accelerators_per_node": 8},
				"jobs": [{"name": "j", "count": 96, "accelerators": 4, "period_s": %s, "duty": 0.7}],
				"events": [{"at_s": 70, "do": "stall", "for_s": 15}]}`, jobs))
			if err != nil {
				t.Fatal(err)
			}
			w, err := sim.New(s, sim.Options{})
			if err != nil {
				t.Fatal(err)
			}
			w.RunUntil(s.Duration() - 30*time.Second)
			for w.Now() < s.Duration() {
				w.RunUntil(w.Now() + time.Second)
				news, _ := w.Controller(w.Leader()).SiteNews()
				view := news.Coherence
				if i := slices.IndexFunc(view.Cohorts, func(c scatter.Cohort) bool { return c.Locked || c.Period > 3*time.Second }); i >= 0 {
					t.Errorf("at %v, %d jobs are shown with a period of %v; locked: %t", w.Now(), view.Cohorts[i].Jobs, view.Cohorts[i].Period, view.Cohorts[i].Locked)
				}
				if each := view.Delayed / 96; each > 2*time.Second {
					t.Errorf("each job was delayed by %v, which is more than its cycle", each)
				}
				if t.Failed() {
					return
				}
			}
		})
	}
}

// The delays that undo a stall's lock have moved the jobs' cycles by the time that the next leader first hears of it.
func TestANewLeaderTakesNoPastStallForCheckpoints(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`{
		"duration_s": 165, "site": {"cap_w": 140000, "nodes": 8, "accelerators_per_node": 8},
		"jobs": [{"name": "j", "count": 64, "accelerators": 1, "period_s": 3, "duty": 0.7}],
		"events": [{"at_s": 50, "do": "stall", "for_s": 12}, {"at_s": 86, "do": "kill", "target": "leader", "for_s": 2},
			{"at_s": 108, "do": "stall", "for_s": 12}, {"at_s": 144, "do": "kill", "target": "leader", "for_s": 2}]}`))
	if err != nil {
		t.Fatal(err)
	}
	w, err := sim.New(s, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(s.Duration())
	news, _ := w.Controller(w.Leader()).SiteNews()
	for _, c := range news.Coherence.Cohorts {
		if c.Period > 20*time.Second && c.Jobs >= 5 {
			t.Errorf("%d jobs are shown with a period of %v", c.Jobs, c.Period)
		}
	}
	if each := news.Coherence.Delayed / 64; news.Coherence.Rhythmic < 60 || each > time.Second {
		t.Errorf("the new leader knows the rhythms of %d jobs, and has delayed each by %v", news.Coherence.Rhythmic, each)
	}
}

func TestALockThatNoSensorResolvesIsBroken(t *testing.T) {
	got := judge(t, `{
		"duration_s": 105, "settle_s": 45,
		"site": {"cap_w": 768000, "nodes": 48, "accelerators_per_node": 8},
		"accelerator": {"ballast": false}, "actual": {"sensor_hold_ms": 100},
		"jobs": [{"name": "sweep", "count": 384, "accelerators": 1, "period_s": 0.53, "duty": 0.87, "jitter": 0.002, "start": "locked"}]}`)
	if got.SwingUnits == 0 || got.SwingUnits > 2.5 || got.Goodput < 0.98 {
		t.Error("want 2.5 U at most, and a goodput of 0.98")
	}
}

func judge(t *testing.T, format string, values ...any) *record.Summary {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, format, values...))
	if err != nil {
		t.Fatal(err)
	}
	run, err := sim.Run(t.Context(), s, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	got := run.Judge()
	t.Logf("%.2f U, goodput %.4f", got.SwingUnits, got.Goodput)
	return got
}

// These run the planner with the real controllers, allocators and agents.
func TestTheWholeStackBreaksALock(t *testing.T) {
	for name, c := range map[string]struct {
		jobs, accelerator string
		clusters          int
	}{
		"twins":                   {`"count": 192, "accelerators": 2`, ``, 1},
		"a cluster on each side":  {`"count": 192, "accelerators": 2`, ``, 2},
		"gangs that wait in hook": {`"count": 24, "accelerators": 16, "hook": true`, ``, 1},
		"slow sensors":            {`"count": 192, "accelerators": 2`, `, "sensor_average_ms": 1000, "sensor_lag_ms": 300`, 1},
	} {
		// Ballast holds the draw up through the lock, and is then let down as fast as the band allows.
		for ballast, most := range map[bool]float64{false: 1.5, true: 1.5} {
			t.Run(fmt.Sprint(name, ", ballast ", ballast), func(t *testing.T) {
				got := judge(t, `{
				"duration_s": 140, "settle_s": 80,
				"site": {"cap_w": 768000, "nodes": 48, "accelerators_per_node": 8, "feeders": 2},
				"accelerator": {"ballast": %t%s}, "network": {"telemetry_lag_ms": 1500},
				"jobs": [{"name": "sweep", %s, "period_s": 3, "duty": 0.7, "jitter": 0.005}],
				"events": [{"at_s": 45, "do": "lock", "group": "sweep", "clusters": %d}]}`, ballast, c.accelerator, c.jobs, c.clusters)
				if !got.Held() || got.SwingUnits == 0 || got.SwingUnits > most || got.Goodput < 0.98 {
					t.Errorf("want %g U at most, and a goodput of 0.98; broke %v", most, got.Broken())
				}
			})
		}
	}
}
