package sim

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/lab/record"
	"splay/internal/power/corridor"
)

// This file has what random sites of giant jobs have shown.

// begin returns the world of a scenario at some second.
func begin(t *testing.T, second int, format string, values ...any) *World {
	t.Helper()
	w, err := New(parse(t, format, values...), Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(time.Duration(second) * time.Second)
	return w
}

// recordOf runs a world to its end.
func recordOf(t *testing.T, w *World) *record.Run {
	t.Helper()
	run, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func TestAJobThatIsPlacedOnBallastKeepsAGridsLimit(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"seed": 455, "duration_s": 215, "settle_s": 120,
		"site": {"cap_w": 124240, "nodes": 8, "accelerators_per_node": 8, "feeders": 2, "swing_w": 25791, "node_base_w": 1500,
			"grid": [{"window_s": 2, "swing_w": 8982}, {"window_s": 20, "from_hz": 0.2, "to_hz": 0.5, "amplitude_w": 6447}]},
		"jobs": [{"name": "g0", "count": 1, "accelerators": 19, "period_s": 3, "duty": 0.64, "exchange_w": 768, "compute_w": 1600},
			{"name": "g1", "count": 1, "accelerators": 20, "period_s": 8.71, "duty": 0.69, "exchange_w": 791, "compute_w": 1600, "work_s": 160},
			{"name": "s", "count": 11, "accelerators": 1, "work_s": [50, 600]},
			{"name": "n0", "count": 1, "accelerators": 44, "period_s": 2.3, "duty": 0.52, "exchange_w": 768, "submit_s": 129, "work_s": 137,
				"long_pause": {"every": 13, "seconds": 12}},
			{"name": "n1", "count": 1, "accelerators": 28, "period_s": 7.31, "duty": 0.86, "exchange_w": 666, "compute_w": 1600,
				"submit_s": 206, "priority": 5, "work_s": 48}],
		"events": [{"at_s": 94, "do": "set_cap", "cap_w": 79245}, {"at_s": 104, "do": "set_cap", "cap_w": 92700}]}`)
	if got.GridShares[0] > 1 {
		t.Errorf("the swing was %.2f times the limit", got.GridShares[0])
	}
}

func TestTurningTheSealOffBesideAGiantKeepsTheBudget(t *testing.T) {
	t.Parallel()
	w := begin(t, 100, `{"duration_s": 200, "settle_s": 60, "site": {%s}, "jobs": [%s]}`, giantSite, oneGiant)
	w.Propose(state.Command{SetSwing: &state.SetSwing{Sealing: new(state.SealNever)}}, func(state.Result) {})
	swing := recordOf(t, w).Judge().SwingW
	if swing >= 32000 {
		t.Errorf("the swing was %.0f W", swing)
	}
}

func TestARestartedAgentReportsTheBallastThatItsGuardKept(t *testing.T) {
	t.Parallel()
	w := begin(t, 119, `{"duration_s": 120, "settle_s": 30, "site": {%s},
		"jobs": [{"name": "a", "count": 1, "accelerators": 112, "work_s": 80}, {"name": "small", "count": 8, "accelerators": 2}],
		"events": [{"at_s": 110, "do": "kill", "target": "nodes:8", "for_s": 3}]}`, giantSite)
	news, _ := w.Controller(w.Leader()).SiteNews()
	shown, drawn := float64(news.Swing), recordOf(t, w).Swing(55*time.Second, 120*time.Second)
	if shown > 1.2*drawn {
		t.Errorf("the swing was %.0f W, and %.0f W was shown", drawn, shown)
	}
}

func TestNoiseDoesNotContradictACorridor(t *testing.T) {
	t.Parallel()
	w := begin(t, 149, `{"duration_s": 150, "settle_s": 30, "accelerator": {"sensor_noise": 0.02},
		"site": {"cap_w": 192000, "nodes": 16, "accelerators_per_node": 8, "swing_w": 9000},
		"jobs": [{"name": "a", "count": 1, "accelerators": 128, "period_s": 5, "duty": 0.75}]}`)
	doubt := verdict(w).Doubt
	drawn := recordOf(t, w).Swing(85*time.Second, 150*time.Second)
	if drawn >= 9000 {
		t.Fatalf("the swing was %.0f W", drawn)
	}
	if doubt == corridor.Contradicted {
		t.Errorf("the swing was %.0f W, and is said to have passed 9 kW", drawn)
	}
}

func TestAJobStartsBesideDeadAgentsUnderANewLeader(t *testing.T) {
	t.Parallel()
	w := begin(t, 399, `{"duration_s": 400, "settle_s": 30, "site": {"cap_w": 192000, "nodes": 16, "accelerators_per_node": 8, "swing_w": 32000},
		"jobs": [{"name": "a", "count": 1, "accelerators": 96}, {"name": "next", "count": 1, "accelerators": 8, "submit_s": 70}],
		"events": [{"at_s": 40, "do": "kill", "target": "nodes:5"}, {"at_s": 50, "do": "kill", "target": "leader", "for_s": 10}]}`)
	news, _ := w.Controller(w.Leader()).SiteNews()
	waiting := news.Corridor.Waiting
	if waiting > 0 {
		t.Errorf("after five minutes a job still waits on %d sound accelerators", waiting)
	}
}

func TestIdleBallastOutlastsARestartOfBothAgentsAndControllers(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 125, "settle_s": 50, "site": {%s}, "jobs": [{"name": "a", "count": 1, "accelerators": 112, "work_s": 60}],
		"events": [{"at_s": 90, "do": "kill", "target": "nodes:16", "for_s": 3}, {"at_s": 90, "do": "kill", "target": "controllers:3", "for_s": 2}]}`, giantSite)
	if got.SwingW >= 32000 {
		t.Errorf("the draw swung by %.0f W", got.SwingW)
	}
}

func TestAnIdleSiteStopsBurningBesideDeadAgentsUnderANewLeader(t *testing.T) {
	t.Parallel()
	run := recordOf(t, begin(t, 1, `{"duration_s": 400, "settle_s": 30, "site": {"cap_w": 72000, "nodes": 6, "accelerators_per_node": 8, "swing_w": 20000},
		"jobs": [{"name": "a", "count": 1, "accelerators": 48, "work_s": 40}],
		"events": [{"at_s": 40, "do": "kill", "target": "nodes:2"}, {"at_s": 40, "do": "kill", "target": "controllers:3", "for_s": 2}]}`))
	// Nobody can tell the dead agents' guards to stop.
	const dead = 16 * (1500 - 300)
	if got, burnt := run.Judge(), run.Power[len(run.Power)-1].BallastW; burnt > dead || got.SwingW >= 20000 {
		t.Errorf("it still burns %.0f W, after a swing of %.0f W", burnt, got.SwingW)
	}
}

func TestASiteIsSealedWhileItsJobsAreBeingCancelled(t *testing.T) {
	t.Parallel()
	for _, second := range []int{91, 97} {
		w := begin(t, second, `{"duration_s": 110, "settle_s": 45, "site": {"nodes": 20, "accelerators_per_node": 8, "cap_w": 320000, "swing_w": 80000},
			"jobs": [{"name": "all", "count": 80, "accelerators": 2}], "events": [{"at_s": 90, "do": "cancel", "group": "all"}]}`)
		w.Propose(state.Command{SetSwing: &state.SetSwing{Sealing: new(state.SealAlways)}}, func(state.Result) {})
		if got := recordOf(t, w).Judge(); !got.Held() {
			t.Errorf("sealed at %d s, it swung by %.0f W", second, got.SwingW)
		}
	}
}
