package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/lab/record"
	"splay/test/openbug"
)

// storeSite is sealed. It takes more of the site's fields, and its events.
const storeSite = `{"duration_s": 130, "settle_s": 60,
	"site": {"cap_w": 120000, "nodes": 10, "accelerators_per_node": 8, "feeders": 2, "swing_w": 20000, "limits_from_s": 10 %s},
	"jobs": [{"name": "giant", "count": 1, "accelerators": 64, "period_s": 5, "duty": 0.75}, {"name": "small", "count": 4, "accelerators": 4}],
	"events": [%s]}`

const withRating = `, "surge": {"ratio": 1.25, "seconds": 10}`

func withStore(stopsAtOnce bool) string {
	return withRating + fmt.Sprintf(`, "store": {"units": 4, "power_w": 90000, "energy_j": 1800000, "lag_ms": 2, "stops_at_once": %t}`, stopsAtOnce)
}

func kept(t *testing.T, format string, values ...any) *record.Summary {
	t.Helper()
	got := judged(t, format, values...)
	if !got.Held() {
		t.Fatal(got.Promises)
	}
	return got
}

func TestASealedSiteGainsByItsRatingAndItsStore(t *testing.T) {
	t.Parallel()
	plain, surging := kept(t, storeSite, "", ""), kept(t, storeSite, withRating, "")
	if surging.Goodput < plain.Goodput+0.004 {
		t.Error("the rating gains nothing")
	}
	if got := kept(t, storeSite, withStore(false), ""); got.BallastShare > 0.8*surging.BallastShare || got.Goodput < surging.Goodput-0.002 {
		t.Error("a store that stops late saves too little, or slows the jobs")
	}
	got := kept(t, storeSite, withStore(true), "")
	if got.BallastShare > 0.002 || got.Goodput < 0.975 || got.Store.Spent > 0.01 {
		t.Errorf("a store that stops at once leaves ballast, or gains too little; it %v", got.Store)
	}
}

func TestBallastTakesOverFromASilentStoreAndGoesOutAgain(t *testing.T) {
	t.Parallel()
	run, err := Run(t.Context(), parse(t, storeSite, withStore(true), `{"at_s": 70, "do": "mute_store", "for_s": 30}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if got := run.Judge(); !got.Held() {
		t.Fatal(got.Promises)
	}
	if silent, heard := ballastW(run, 75, 100), ballastW(run, 105, 130); silent < 10000 || heard > 300 {
		t.Errorf("%.0f W burnt beside the silent store, and %.0f W once it answered", silent, heard)
	}
}

// ballastW returns the mean ballast between two times.
func ballastW(run *record.Run, fromS, toS int) (watts float64) {
	rows := run.Power[10*fromS : 10*toS]
	for _, row := range rows {
		watts += row.BallastW / float64(len(rows))
	}
	return watts
}

func TestHeartbeatsRenewAStandingNodesAllowance(t *testing.T) {
	t.Parallel()
	run, err := Run(t.Context(), parse(t, storeSite, withStore(false), ""), Options{StandFrom: 1})
	if err != nil {
		t.Fatal(err)
	}
	got := run.Judge()
	if !got.Held() || got.BallastShare > 0.09 || got.Writes > 0.1 {
		t.Errorf("%.1f%% was ballast, with %.2f writes a card a second: %v", 100*got.BallastShare, got.Writes, got.Promises)
	}
}

func TestTheBandComesDownAheadOfATimeLimit(t *testing.T) {
	t.Parallel()
	burnt := func(limited bool) float64 {
		s := parse(t, `{"duration_s": 700,
			"site": {"cap_w": 60000, "nodes": 5, "accelerators_per_node": 8, "swing_w": 15000, "swing_seal": "on", "surge": {"ratio": 1.25, "seconds": 10},
				"store": {"units": 4, "power_w": 50000, "energy_j": 3000000, "lag_ms": 2, "stops_at_once": true}},
			"jobs": [{"name": "giant", "count": 1, "accelerators": 40, "period_s": 5, "duty": 0.75, "submit_s": 1000}]}`)
		w, err := New(s, Options{})
		if err != nil {
			t.Fatal(err)
		}
		spec := w.Jobs[0].Spec()
		if limited {
			spec.TimeLimit = 400 * time.Second
		} else {
			w.At(450*time.Second, func() {
				w.Propose(state.Command{By: "operator", Cancel: &state.Cancel{Job: 1}}, func(state.Result) {})
			})
		}
		w.At(time.Second, func() {
			w.Propose(state.Command{By: spec.User, Submit: &state.Submit{Spec: spec, Key: spec.Name}}, func(state.Result) {})
		})
		run, err := w.Finish()
		if err != nil {
			t.Fatal(err)
		}
		if broken := run.Judge().Broken(); slices.Contains(broken, "swing") || slices.Contains(broken, "cap") {
			t.Errorf("it broke %v", broken)
		}
		t.Logf("it ended at %v after %.0f s of work, and %.0f W burnt", run.Jobs[0].Ended, run.Jobs[0].ProgressS, ballastW(run, 400, 700))
		return ballastW(run, 400, 700)
	}
	if known, sudden := burnt(true), burnt(false); known > sudden/2 {
		t.Errorf("%.0f W burnt after a known end, and %.0f W after a sudden one", known, sudden)
	}
}

func TestASmallStoreCatchesAStallThatFeedbackMisses(t *testing.T) {
	t.Parallel()
	const twins = `{"duration_s": 110, "settle_s": 45,
		"site": {"cap_w": 240000, "nodes": 20, "accelerators_per_node": 8, "swing_w": 12000, "swing_seal": "off", "surge": {"ratio": 1.25, "seconds": 10} %s},
		"accelerator": {"actuation_ms": 230, "sensor_lag_ms": 100},
		"jobs": [{"name": "twin", "count": 80, "accelerators": 2, "period_s": 2, "duty": 0.7}],
		"events": [{"at_s": 80, "do": "stall", "for_s": 8}]}`
	without := judged(t, twins, "")
	with := kept(t, twins, `, "store": {"units": 4, "power_w": 50000, "energy_j": 4000000, "lag_ms": 2}`)
	if without.Held() || with.Goodput < without.Goodput {
		t.Errorf("it swung by %.0f W with no store, and by %.0f W with one", without.SwingW, with.SwingW)
	}
}

func TestACutIsOnTimeBesideAStoreThatHasJustFallenSilent(t *testing.T) {
	t.Parallel()
	got := judged(t, storeSite, withStore(true), `{"at_s": 70, "do": "mute_store", "for_s": 10}, {"at_s": 70.2, "do": "set_cap", "cap_w": 90000}`)
	if got.HighestDrawShare > 1.25 || got.SlowestCapCutS > 4 {
		t.Fatal(got.Promises)
	}
	openbug.Expect(t, "a cut waits for a silent store's order to lapse", got.SlowestCapCutS > 2, "it was in force after %.1f s", got.SlowestCapCutS)
}

// The store's search found this, and it needs no store. A node that returns is first answered by a Host that does not serve it.
func TestNodesThatAreCutOffBeneathRacksKeepAGridsLimit(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"seed": 151, "duration_s": 120, "settle_s": 30,
		"site": {"cap_w": 34200, "nodes": 6, "accelerators_per_node": 4, "node_base_w": 500, "feeders": 2, "swing_w": 68400, "limits_from_s": 5,
			"grid": [{"window_s": 10, "swing_w": 8550}, {"window_s": 2, "swing_w": 5985}], "wiring": [{"name": "rack", "nodes": 2, "hard_w": 12540}]},
		"accelerator": {"idle_w": 200}, "actual": {"base_w": [100, 100]}, "network": {"clock_drift_ppm": 2000},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 20, "period_s": 3, "duty": 0.95, "exchange_w": 300, "work_s": 55},
			{"name": "small", "count": 2, "accelerators": 2}, {"name": "next", "count": 1, "accelerators": 20, "submit_s": 58}],
		"events": [{"at_s": 80.627, "do": "isolate", "target": "nodes:2", "for_s": 10}]}`)
	if !got.Held() {
		t.Errorf("its limits came to %.2f", got.GridShares)
	}
}

func TestASlowStoreKeepsTheBudget(t *testing.T) {
	t.Parallel()
	got := kept(t, storeSite, withRating+`, "store": {"units": 4, "power_w": 90000, "energy_j": 1800000, "lag_ms": 10, "stops_at_once": true}`, "")
	if got.Store.Throughput == 0 {
		t.Error("the store was not used")
	}
}

func TestACutWaitsForTheStoresOrder(t *testing.T) {
	t.Parallel()
	kept(t, storeSite, `, "store": {"units": 4, "power_w": 90000, "energy_j": 1800000}`,
		`{"at_s": 70, "do": "mute_store", "for_s": 10}, {"at_s": 72, "do": "set_cap", "cap_w": 80000}`)

	// That order lapses about when the nodes have come down in any case. This one has most of its term left.
	got := judged(t, storeSite, withStore(true), `{"at_s": 70, "do": "mute_store", "for_s": 10}, {"at_s": 70.2, "do": "set_cap", "cap_w": 65000}`)
	if got.HighestDrawShare > 1.25 || got.SlowestCapCutS > 4 {
		t.Errorf("the feed carried %.2f of the cap in force, and the cut took %.1f s", got.HighestDrawShare, got.SlowestCapCutS)
	}
}
