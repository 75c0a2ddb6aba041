package sim

import (
	"slices"
	"testing"
	"time"

	"splay/test/openbug"
)

// wideFault runs a full site of 100 nodes that has one fault at 45 s. It returns the draw of each tenth of a second, as a part of the cap.
func wideFault(t *testing.T, seconds int, fault string) []float64 {
	t.Helper()
	const capW = 3_000_000
	w := begin(t, 0, `{"duration_s": %d, "settle_s": 40, "site": {"cap_w": %d, "nodes": 100, "accelerators_per_node": 20, "controllers": 5, "feeders": 2},
		"jobs": [{"name": "a", "count": 27, "accelerators": 4}, {"name": "b", "count": 50, "accelerators": 8},
			{"name": "c", "count": 56, "accelerators": 16}, {"name": "d", "count": 18, "accelerators": 32}],
		"events": [{"at_s": 45, %s}]}`, seconds, capW, fault)
	var draws []float64
	for _, row := range recordOf(t, w).Power {
		draws = append(draws, row.DrawW/capW)
	}
	return draws
}

// The nodes are found to be silent over several rounds, and what they held must be kept from the others only once.
func TestNodesThatAreCutOffTogetherDoNotFloorTheOthers(t *testing.T) {
	t.Parallel()
	draws := wideFault(t, 50, `"do": "isolate", "target": "nodes:66", "for_s": 40`)
	if step := draws[449] - slices.Min(draws[450:]); step > 0.24 {
		t.Errorf("the draw fell by %.2f of the cap", step)
	}
}

// A new agent's first request has no reading, and the band must not take that for what its node has always drawn.
func TestTheDrawReturnsSoonAfterManyAgentsRestart(t *testing.T) {
	t.Parallel()
	draws := wideFault(t, 70, `"do": "kill", "target": "nodes:25", "for_s": 2`)
	before, after := slices.Max(draws[400:450]), slices.Max(draws[650:])
	if after < before-0.05 {
		t.Errorf("the draw reached %.2f of the cap, and 20 s later it reaches %.2f", before, after)
	}
}

// The jobs are still in step when the stall is over 10 s old, and the delays that scatter them make them start later than foreseen.
func TestTwinsThatResumeFromAStallKeepTheSwingAsTheyAreScattered(t *testing.T) {
	t.Parallel()
	run := recordOf(t, begin(t, 0, `{"seed": 1, "duration_s": 91, "settle_s": 30,
		"site": {"cap_w": 1524000, "nodes": 250, "accelerators_per_node": 8, "node_base_w": 2400, "feeders": 4, "surge": {"ratio": 1.25, "seconds": 10}},
		"accelerator": {"peak_w": 700, "floor_w": 229, "idle_w": 70, "actuation_ms": 230, "overshoot": 0.05, "sensor_lag_ms": 100, "sensor_noise": 0.02},
		"actual": {"overshoot": 0.02, "sensor_lag_ms": 50, "sensor_hold_ms": 100, "sensor_bias": 0.03, "flag_late_ms": 100, "flag_missed": 0.2, "flag_false": 0.01,
			"write_ms": [2, 10], "actuation_ms": [20, 90], "settle_ms": 60, "raise_extra_ms": 100, "card_spread": 0.05},
		"jobs": [{"name": "twin", "count": 1000, "accelerators": 2, "period_s": 3, "duty": 0.7, "exchange_w": 175, "start": "scattered",
			"shape": [[0.1, 0.6], [0.069, 0.85], [0.138, 1], [0.018, 0.55], [0.069, 0.85], [0.138, 1], [0.018, 0.55], [0.069, 0.85], [0.138, 1], [0.018, 0.55], [0.075, 0.85], [0.15, 1]]}],
		"events": [{"at_s": 70, "do": "stall", "for_s": 8}]}`))
	whole := run.Judge()
	unit := whole.SwingW / whole.RawSwingUnits
	if resumed := run.Swing(78*time.Second, 91*time.Second) / unit; resumed >= 3 {
		t.Fatalf("from the end of the stall, the draw swung by %.2f U", resumed)
	}
	// This is so near the bound that any change of the control may take it to either side.
	openbug.ExpectAtTimes(t, "a stall's onset and the twins' return leave no margin", whole.RawSwingUnits >= 3, "the draw swung by %.2f U", whole.RawSwingUnits)
}
