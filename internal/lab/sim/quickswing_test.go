package sim

import (
	"fmt"
	"testing"
)

// holdsOnSeeds runs a scenario that has no seed of its own, and must keep every promise on each of some.
func holdsOnSeeds(t *testing.T, scenario string, seeds ...int) {
	t.Helper()
	t.Parallel()
	for _, seed := range seeds {
		got := judged(t, "%s", seeded(scenario)(seed))
		if !got.Held() || got.RawSwingUnits >= 3 {
			t.Errorf("seed %d swung by %.2f U, and broke %v", seed, got.RawSwingUnits, got.Broken())
		}
	}
}

func TestAStallOfVeryQuickJobsKeepsTheSwing(t *testing.T) {
	holdsOnSeeds(t, `{"duration_s": 105, "settle_s": 42, `+twentyNodes+`,
		"accelerator": {"actuation_ms": 150, "sensor_lag_ms": 100},
		"jobs": [{"name": "a", "count": 160, "accelerators": 1, "period_s": [0.4, 0.6]}], "events": [{"at_s": 70, "do": "stall", "for_s": 6}]}`, 1, 2)
}

func TestACheckpointOfVeryQuickJobsKeepsTheSwing(t *testing.T) {
	holdsOnSeeds(t, `{"duration_s": 105, "settle_s": 42, `+twentyNodes+`,
		"accelerator": {"actuation_ms": 150, "sensor_lag_ms": 100}, "actual": {"sensor_lag_ms": 130, "sensor_hold_ms": 100, "raise_extra_ms": 150},
		"jobs": [{"name": "a", "count": 160, "accelerators": 1, "period_s": 0.45, "jitter": 0.02, "exchange_w": 1100, "start": "locked",
			"long_pause": {"every": 160, "seconds": 2.2, "draw_w": 400}}]}`, 2, 5)
}

// A write takes about as long as one of these jobs' cycles.
func TestVeryQuickJobsThatFallIntoStepKeepTheSwing(t *testing.T) {
	holdsOnSeeds(t, `{"duration_s": 125, "settle_s": 60,
		"site": {"cap_w": 580000, "nodes": 40, "accelerators_per_node": 8, "feeders": 2, "surge": {"ratio": 1.25, "seconds": 10}}, `+slowRoughCards+`,
		"jobs": [{"name": "a", "count": 40, "accelerators": 8, "period_s": 0.4, "jitter": 0.03, "exchange_w": 1100}]}`, 3, 4)
}

// These jobs dip more deeply while they compute than while they exchange, and only their marks tell which is which.
func TestJobsThatDipAndMarkTheirExchangesKeepTheSwing(t *testing.T) {
	holdsOnSeeds(t, `{"duration_s": 105, "settle_s": 42, `+twentyNodes+`,
		"jobs": [{"name": "a", "count": 40, "accelerators": 4, "exchange_w": 1650, "shape": [[0.25, 0.6], [0.75, 1]], "hook": true}]}`, 1)
}

// slowToRaise is a site whose jobs' starts are dated too roughly for stand-ins to cover them. Its stall's length is to be filled in.
const slowToRaise = `{"duration_s": 105, "settle_s": 42, ` + twentyNodes + `,
	"accelerator": {"actuation_ms": 150, "sensor_lag_ms": 100, "sensor_noise": 0.02}, "actual": {` + slowRaises + `},
	"jobs": [{"name": "a", "count": 160, "accelerators": 1, "period_s": [1, 1.8], "jitter": 0.03, "shape": [[0.25, 0.7], [0.75, 1]]}],
	"events": [{"at_s": 70, "do": "stall", "for_s": %v}]}`

func TestAStallOnCardsThatAreSlowToRaiseKeepsTheSwing(t *testing.T) {
	holdsOnSeeds(t, fmt.Sprintf(slowToRaise, 6), 2, 5, 6)
}

// The jobs resume just as the answer to their stall acts.
func TestABriefStallOnCardsThatAreSlowToRaiseKeepsTheSwing(t *testing.T) {
	holdsOnSeeds(t, fmt.Sprintf(slowToRaise, 0.7), 7, 8)
}
