package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"splay/internal/lab/record"
)

// keepsEveryPromise runs a scenario, which takes a seed, on some seeds.
func keepsEveryPromise(t *testing.T, scenario string, seeds ...int) {
	t.Helper()
	t.Parallel()
	for _, seed := range seeds {
		if got := judged(t, scenario, seed); !got.Held() {
			t.Errorf("seed %d: %v", seed, got.Promises)
		}
	}
}

func TestARestartOfEveryDaemonKeepsAGridsLimit(t *testing.T) {
	keepsEveryPromise(t, `{"seed": %d, "duration_s": 90, "settle_s": 30,
		"site": {"cap_w": 78000, "nodes": 12, "accelerators_per_node": 4, "node_base_w": 500, "feeders": 2, "swing_w": 150000,
			"grid": [{"window_s": 20, "swing_w": 19000}]},
		"accelerator": {"idle_w": 200},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 48, "period_s": 3, "duty": 0.75}],
		"events": [{"at_s": 60, "do": "kill", "target": "controllers:3", "for_s": 2}, {"at_s": 60, "do": "kill", "target": "nodes:12", "for_s": 2}]}`,
		1, 2, 3, 4, 5, 6)
}

func TestNodesThatAreCutOffInARampKeepAGridsLimit(t *testing.T) {
	keepsEveryPromise(t, `{`+giantOnSixNodes+`,
		"site": {"cap_w": 39000, "nodes": 6, "accelerators_per_node": 4, "node_base_w": 500, "feeders": 2, "swing_w": 78000,
			"limits_from_s": 5, "grid": [{"window_s": 20, "swing_w": 6000}, {"window_s": 2, "swing_w": 4000}]},
		"events": [{"at_s": 85, "do": "isolate", "target": "nodes:2", "for_s": 4},
			{"at_s": 95, "do": "curtail", "cap_w": 36000, "ramp_s": 40, "notice_s": 60, "for_s": 10}]}`, 1, 2, 3, 4, 5, 6)
}

func TestAgentsThatDieInARampKeepAGridsLimit(t *testing.T) {
	keepsEveryPromise(t, `{"seed": %d, "duration_s": 150, "settle_s": 25,
		"site": {"cap_w": 144000, "nodes": 16, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 4,
			"swing_w": 21328, "grid": [{"window_s": 5, "swing_w": 12800}]},
		"accelerator": {"floor_w": 654, "idle_w": 200, "actuation_ms": 230, "overshoot": 0.05},
		"jobs": [{"name": "small", "count": 16, "accelerators": 4, "even": true, "period_s": [2, 10]}],
		"events": [{"at_s": 138, "do": "kill", "target": "feeder:1"},
			{"at_s": 252, "do": "curtail", "cap_w": 118400, "ramp_s": 120, "notice_s": 121, "for_s": 20}]}`, 0, 1)
}

func TestAgentsThatRestartInAGiantsClimbKeepAGridsLimit(t *testing.T) {
	keepsEveryPromise(t, `{"seed": %d, "duration_s": 131, "settle_s": 85,
		"site": {"cap_w": 144000, "nodes": 16, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 4, "idle_feeders": 1,
			"swing_w": 32000, "grid": [{"window_s": 5, "swing_w": 19200}]},
		"accelerator": {"floor_w": 654, "idle_w": 200, "actuation_ms": 230, "overshoot": 0.05},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 16, "even": true, "period_s": 4, "duty": 0.75, "submit_s": 90},
			{"name": "small", "count": 12, "accelerators": 4, "even": true, "period_s": [2, 10]}],
		"events": [{"at_s": 93.8, "do": "kill", "target": "leader", "for_s": 10},
			{"at_s": 114.8, "do": "kill", "target": "feeder:3", "for_s": 10}]}`, 1, 2, 3, 4, 5, 6, 7, 8)
}

// The new agents hear first from servers that send no grant, and those state allocations that make room for the nodes' own silence.
func TestNodesThatReturnToLowerAllocationsKeepAGridsLimit(t *testing.T) {
	keepsEveryPromise(t, `{`+giantOnSixNodes+`, "network": {"delay_ms": 10},
		"site": {"cap_w": 34200, "nodes": 6, "accelerators_per_node": 4, "node_base_w": 500, "feeders": 1, "swing_w": 68400,
			"limits_from_s": 5, "grid": [{"window_s": 20, "swing_w": 5130}, {"window_s": 2, "swing_w": 3000}]},
		"events": [{"at_s": 48.66, "do": "kill", "target": "nodes:2", "for_s": 60},
			{"at_s": 95, "do": "curtail", "cap_w": 31635, "ramp_s": 40, "notice_s": 60, "for_s": 10}]}`, 1, 2, 3)
}

// steadySealedSite draws what its limits allow, since its job never rests. It takes a seed and events.
const steadySealedSite = `{"seed": %d, "duration_s": 110, "settle_s": 30, "accelerator": {"idle_w": 200},
	"site": {"cap_w": 36000, "nodes": 6, "accelerators_per_node": 4, "node_base_w": 500, "feeders": 2, "swing_w": 72000,
		"grid": [{"window_s": 10, "swing_w": 6000}]},
	"jobs": [{"name": "steady", "count": 1, "accelerators": 24, "period_s": 5, "compute_w": 2000, "exchange_w": 2000}],
	"events": [%s]}`

// Only the guards are left to keep these. The second is much deeper than the first, so one line to its end would be too steep.
func TestTheGuardsOfDeadAgentsFollowEachOfTwoCurtailments(t *testing.T) {
	t.Parallel()
	got := judged(t, steadySealedSite, 1, `{"at_s": 35, "do": "kill", "target": "nodes:6"},
		{"at_s": 50, "do": "curtail", "cap_w": 34000, "ramp_s": 10, "notice_s": 25, "for_s": 10},
		{"at_s": 100, "do": "curtail", "cap_w": 26000, "ramp_s": 40, "notice_s": 75, "for_s": 10}`)
	if !got.Held() {
		t.Error(got.Promises)
	}
}

// Every agent restarts at a random instant, before a curtailment's ramp or in it, and perhaps with the controllers.
// The site must draw what its twin does, whose agents have run on.
func TestASealedSiteWhoseAgentsRestartDrawsWhatItsTwinDoes(t *testing.T) {
	t.Parallel()
	const (
		curtailment = `{"at_s": 95, "do": "curtail", "cap_w": 30000, "ramp_s": 40, "notice_s": 60, "for_s": 10}`
		mostApartW  = 1000 // a sixth of the grid's limit, and of the ramp's fall
	)
	power := func(t *testing.T, seed int, events string) []record.Row {
		run, err := Run(t.Context(), parse(t, steadySealedSite, seed, events), Options{})
		if err != nil {
			t.Fatal(err)
		}
		return run.Power
	}
	for seed := range 8 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 47))
			at := 40 + 50*random.Float64()
			events := curtailment
			if seed%2 == 0 {
				events += fmt.Sprintf(`, {"at_s": %.2f, "do": "kill", "target": "controllers:3", "for_s": %.1f}`, at, 1+10*random.Float64())
			}
			restart := fmt.Sprintf(`, {"at_s": %.2f, "do": "kill", "target": "nodes:6", "for_s": %.1f}`, at, 0.2+5*random.Float64())
			twin, restarted := power(t, seed, events), power(t, seed, events+restart)
			var apart float64
			for i := range twin {
				apart = max(apart, math.Abs(restarted[i].DrawW-twin[i].DrawW))
			}
			t.Logf("%.0f W", apart)
			if apart > mostApartW {
				t.Errorf("the draws are %.0f W apart after these events: %s", apart, events+restart)
			}
		})
	}
}
