package sim

import (
	"fmt"
	"testing"

	"splay/internal/lab/record"
)

func judged(t *testing.T, format string, values ...any) *record.Summary {
	t.Helper()
	run, err := Run(t.Context(), parse(t, format, values...), Options{})
	if err != nil {
		t.Fatal(err)
	}
	got := run.Judge()
	t.Logf("goodput %.4f, swing %.2f U, ballast %.3f%%, broke %v", got.Goodput, got.SwingUnits, 100*got.BallastShare, got.Broken())
	return got
}

// These jobs would fall by 6 U in the time that the allocator takes to answer a stall.
const quickJobs = `{"duration_s": 125, "settle_s": 60,
	"site": {"cap_w": 10000000, "nodes": 120, "accelerators_per_node": 8, "node_base_w": 2400},
	"accelerator": {"peak_w": 700, "floor_w": 200, "idle_w": 80, "actuation_ms": 150, "sensor_lag_ms": 100},
	"jobs": [{"name": "quick", "count": 240, "accelerators": 4, "compute_w": 680, "exchange_w": 180, "period_s": [0.8, 1.5]}],
	"events": [%s]}`

func TestAHealthySiteOfQuickJobsBurnsAlmostNothing(t *testing.T) {
	t.Parallel()
	if got := judged(t, quickJobs, ""); !got.Held() || got.BallastShare > 0.005 || got.Goodput < 0.998 {
		t.Fail()
	}
}

func TestNodesStandInForQuickJobsThatStall(t *testing.T) {
	t.Parallel()
	if got := judged(t, quickJobs, `{"at_s": 90, "do": "stall", "for_s": 6}`); !got.Held() || got.BallastShare > 0.06 {
		t.Fail()
	}
}

func TestAStallThatComesWhileALockIsBeingBrokenKeepsTheSwing(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"seed": 40, "duration_s": 190, "settle_s": 40, "site": {"cap_w": 345600, "nodes": 24, "accelerators_per_node": 8, "feeders": 2},
		"jobs": [{"name": "s", "count": 96, "accelerators": 2, "period_s": 2.5, "duty": 0.6}],
		"events": [{"at_s": 70, "do": "stall", "for_s": 25}, {"at_s": 100, "do": "stall", "for_s": 10}]}`)
	if !got.Held() {
		t.Fail()
	}
}

func TestBallastNeverLiftsALoneJobPastTheBudget(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 200, "settle_s": 10, "site": {"cap_w": 640000, "nodes": 32, "accelerators_per_node": 8, "swing_w": 62500},
		"jobs": [{"name": "large", "count": 1, "accelerators": 128, "submit_s": 20}]}`)
	// Half of the site has the job, and it could do no more than 0.28 if the band never rose.
	if !got.Held() || got.Goodput < 0.29 {
		t.Fail()
	}
}

// The jobs' own draw in the pause is hidden by the ballast that fills it.
func TestASharedCheckpointDeeperThanAnExchangeIsLetDownWithinTheBudget(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 150, "settle_s": 60, "site": {"cap_w": 400000, "nodes": 40, "accelerators_per_node": 8},
		"accelerator": {"peak_w": 700, "floor_w": 229, "idle_w": 70, "actuation_ms": 150, "sensor_lag_ms": 100},
		"jobs": [{"name": "sweep", "count": 200, "accelerators": 1, "period_s": 1, "compute_w": 680, "exchange_w": 490, "start": "locked",
			"long_pause": {"every": 80, "seconds": 12, "draw_w": 126}},
			{"name": "others", "count": 15, "accelerators": 8, "exchange_w": 250}]}`)
	if !got.Held() || got.BallastShare == 0 {
		t.Fail()
	}
}

// The share may fall before or after the leader's advice says so, which comes every 400 ms.
func TestNothingIsBurntToUndoACut(t *testing.T) {
	t.Parallel()
	for _, at := range []float64{70, 70.1, 70.2, 70.3} {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			t.Parallel()
			got := judged(t, `{"duration_s": 130, "settle_s": 60, "site": {"cap_w": 1200000, "nodes": 100, "accelerators_per_node": 8},
				"jobs": [{"name": "small", "count": 800, "accelerators": 1}], "events": [{"at_s": %g, "do": "set_cap", "cap_w": 1000000}]}`, at)
			if !got.Held() || got.BallastShare > 0.0001 {
				t.Fail()
			}
		})
	}
}

// Each feeder's wobble is wider than its part of the budget, though the site's is well inside.
const manyFeeders = `{"duration_s": 125, "settle_s": 60, "site": {"cap_w": %d, "nodes": 128, "accelerators_per_node": 8, "feeders": 32},
	"jobs": [{"name": "s", "count": 512, "accelerators": 2}], "events": [%s]}`

func TestAHealthySiteOfManyFeedersBurnsAlmostNothing(t *testing.T) {
	t.Parallel()
	if got := judged(t, manyFeeders, 1_536_000, ""); !got.Held() || got.BallastShare > 0.001 {
		t.Fail()
	}
}

// A slack cap leaves the wobble at its widest, and neither nodes that lapse nor a cut are dips to be filled.
func TestManyFeedersBurnNothingAfterALapseOrACut(t *testing.T) {
	t.Parallel()
	got := judged(t, manyFeeders, 2_048_000, `{"at_s": 65, "do": "isolate", "target": "nodes:12", "for_s": 2}, {"at_s": 95, "do": "set_cap", "cap_w": 1400000}`)
	if !got.Held() || got.BallastShare > 0.005 {
		t.Fail()
	}
}

func TestManyFeedersFillAStall(t *testing.T) {
	t.Parallel()
	if got := judged(t, manyFeeders, 1_536_000, `{"at_s": 90, "do": "stall", "for_s": 8}`); !got.Held() {
		t.Fail()
	}
}

func TestABurstOfStartsOnManyFeedersKeepsTheSwing(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 115, "settle_s": 45, "site": {"cap_w": 2880000, "nodes": 192, "accelerators_per_node": 8, "feeders": 16},
		"jobs": [{"name": "old", "count": 540, "accelerators": 2}, {"name": "new", "count": 228, "accelerators": 2, "submit_s": 62}]}`)
	if !got.Held() || got.BallastShare > 0.005 {
		t.Fail()
	}
}

func TestAControllersFaultInAStallKeepsTheSwing(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]string{
		"shares that move afterwards are no cut": `{"seed": 29, "duration_s": 140, "settle_s": 40,
			"site": {"cap_w": 576000, "nodes": 40, "accelerators_per_node": 8, "feeders": 2},
			"jobs": [{"name": "s", "count": 160, "accelerators": 2, "period_s": 4, "duty": 0.6}],
			"events": [{"at_s": 69.52, "do": "pause", "target": "leader", "for_s": 4}, {"at_s": 70, "do": "stall", "for_s": 2}]}`,
		"a controller that has just started goes on from the last band": `{"seed": 37, "duration_s": 140, "settle_s": 40,
			"site": {"cap_w": 384000, "nodes": 40, "accelerators_per_node": 8, "feeders": 4},
			"jobs": [{"name": "s", "count": 160, "accelerators": 2}],
			"events": [{"at_s": 70, "do": "stall", "for_s": 25}, {"at_s": 83.78, "do": "kill", "target": "follower", "for_s": 4}]}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if !judged(t, "%s", scenario).Held() {
				t.Fail()
			}
		})
	}
}

// The minutes after the large job's end have less than half the U, and the job that waits cannot start.
func TestBallastMakesNoSpikeWhenTheLargestJobEnds(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 130, "settle_s": 42, `+twentyNodes+`,
		"jobs": [{"name": "big", "count": 1, "accelerators": 32, "work_s": 60.9}, {"name": "a", "count": 64, "accelerators": 2, "exchange_w": 1200},
			{"name": "waits", "count": 1, "accelerators": 128, "submit_s": 10}]}`)
	if len(got.Broken()) > 0 || got.BallastShare > 0.003 {
		t.Errorf("%.2f%% was ballast: %v", 100*got.BallastShare, got.Promises)
	}
}
