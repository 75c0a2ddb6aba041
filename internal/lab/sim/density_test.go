package sim

import (
	"math"
	"testing"
	"time"
)

// dense has 40 nodes whose nameplate is 344 kW, and which draw about 550 W less than their stated base.
const dense = `{"duration_s": 150, "settle_s": 80, "site": {"nodes": 40, "accelerators_per_node": 8, "node_base_w": 3000, %s},
	"accelerator": {"peak_w": 700, "floor_w": 200, "idle_w": 70, "overshoot": 0.05, "actuation_ms": 150},
	"actual": {"overshoot": 0.02, "base_w": [1260, 2160], "loss": 0.06},
	"jobs": [{"name": "train", "count": 40, "accelerators": 8, "period_s": [1, 10], "exchange_w": 175}], "events": [%s]}`

func TestNodesMetersSpeedUpARatedSiteOnlyWhileTheyAreSound(t *testing.T) {
	t.Parallel()
	const (
		rated   = `"cap_w": 225e3, "surge": {"ratio": 1.25, "seconds": 10}`
		metered = rated + `, "node_meter": {"every_ms": 1000, "lag_ms": 500, "error": 0.03}`
	)
	without, with := judged(t, dense, rated, ""), judged(t, dense, metered, "")
	frozen := judged(t, dense, metered, `{"at_s": 60, "do": "freeze_meter", "target": "nodes:40"}`)
	if !with.Held() || !frozen.Held() || with.Goodput < without.Goodput+0.04 || math.Abs(frozen.Goodput-without.Goodput) > 0.01 {
		t.Errorf("the goodput is %.3f with no meters, %.3f with sound ones, which broke %v, and %.3f with frozen ones, which broke %v",
			without.Goodput, with.Goodput, with.Broken(), frozen.Goodput, frozen.Broken())
	}
}

func TestWhatTheStatusSaysIsForgoneIsNearTheTruth(t *testing.T) {
	t.Parallel()
	for name, sites := range map[string][2]string{
		"a rating":       {`"cap_w": 240e3`, `"cap_w": 240e3, "surge": {"ratio": 1.1, "seconds": 10}`},
		"a swing budget": {`"cap_w": 400e3, "swing_w": 20e3, "swing_seal": "off"`, `"cap_w": 400e3, "swing_w": 1e9`},
	} {
		w := watch(t, dense, sites[0], "")
		var rating, swing float64
		for at := 90 * time.Second; at < 150*time.Second; at += 10 * time.Second {
			w.RunUntil(at)
			ratingNow, swingNow := w.site().Forgone()
			rating, swing = rating+ratingNow/6, swing+swingNow/6
		}
		said, other := rating, swing
		if name != "a rating" {
			said, other = swing, rating
		}
		truth := judged(t, dense, sites[1], "").Goodput/judged(t, dense, sites[0], "").Goodput - 1
		t.Logf("for %s it says %.3f, and the truth is %.3f; the other figure is %.3f", name, said, truth, other)
		if truth < 0.01 || math.Abs(said-truth) > truth/2 || other > 0.005 {
			t.Fail()
		}
	}
}
