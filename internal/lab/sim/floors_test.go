package sim

import (
	"fmt"
	"os"
	"testing"
)

// The site's nameplate is 1.79 times its cap, and its floors fill the cap at 1.83.
func TestASiteWhoseFloorsNearlyFillItsCapKeepsTheSwing(t *testing.T) {
	site, err := os.ReadFile("testdata/nearly-all-floors.json")
	if err != nil {
		t.Fatal(err)
	}
	if got := keepsAllButTheSwing(t, string(site)); got.RawSwingUnits >= 3 {
		t.Errorf("the draw swung by %.2f U", got.RawSwingUnits)
	}
}

// onLentFloors returns a site of some fifties of nodes. Its heavy jobs have the least level only by the floors
// that the other nodes lend. If the feeder's cover ran out they would all fall to their allocations, by 4 to 7 U.
func onLentFloors(seed, fifties, ratingS int, events string) string {
	return fmt.Sprintf(`{"seed": %d, "duration_s": 100, "settle_s": 40,
		"site": {"cap_w": %d, "nodes": %d, "accelerators_per_node": 8, "node_base_w": 3000, "node_idle_w": 2000,
			"node_meter": {"every_ms": 1000, "lag_ms": 500, "error": 0.03}, "surge": {"ratio": 1.25, "seconds": %d}},
		"accelerator": {"peak_w": 700, "floor_w": 200, "idle_w": 70, "actuation_ms": 230, "overshoot": 0.05, "sensor_lag_ms": 100, "sensor_noise": 0.02},
		"actual": {"overshoot": 0.02, "sensor_lag_ms": 50, "sensor_hold_ms": 100, "sensor_bias": 0.03, "flag_late_ms": 100, "flag_missed": 0.2, "flag_false": 0.01,
			"write_ms": [2, 10], "actuation_ms": [20, 90], "settle_ms": 60, "raise_extra_ms": 100, "card_spread": 0.05, "base_w": [1260, 2160], "loss": 0.06},
		"jobs": [{"name": "heavy", "count": %d, "accelerators": 2, "period_s": [1, 10], "jitter": 0.03, "exchange_w": 175},
			{"name": "light", "count": %d, "accelerators": 2, "period_s": [0.5, 4], "jitter": 0.1, "compute_w": 260, "exchange_w": 120},
			{"name": "parked", "count": %d, "accelerators": 8, "period_s": [5, 20], "compute_w": 115, "exchange_w": 110}],
		"events": [%s]}`, seed, 240_000*fifties, 50*fifties, ratingS, 104*fifties, 40*fifties, 5*fifties, events)
}

// keepsItsLoans runs such a site on a few seeds.
func keepsItsLoans(t *testing.T, fifties, ratingS int, events string) {
	t.Helper()
	t.Parallel()
	for seed := 1; seed <= 3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			got := keepsAllButTheSwing(t, onLentFloors(seed, fifties, ratingS, events))
			if got.RawSwingUnits >= 3 {
				t.Errorf("the draw swung by %.2f U", got.RawSwingUnits)
			}
		})
	}
}

func TestOneMissingPledgeDoesNotEndTheLoansOfADenseSite(t *testing.T) {
	keepsItsLoans(t, 1, 5, `{"at_s": 60, "do": "isolate", "target": "nodes:1", "for_s": 1.5}, {"at_s": 70, "do": "isolate", "target": "nodes:1", "for_s": 1.5},
		{"at_s": 80, "do": "isolate", "target": "nodes:1", "for_s": 1.5}, {"at_s": 90, "do": "isolate", "target": "nodes:1", "for_s": 1.5}`)
}

func TestAFewSilentNodesDoNotEndTheLoansOfADenseSite(t *testing.T) {
	keepsItsLoans(t, 2, 10, `{"at_s": 90, "do": "isolate", "target": "nodes:4", "for_s": 5}`)
}

// The draw should fall by no more than the silent nodes' peaks, which are 8.6 kW each.
func TestManySilentNodesDoNotEndTheLoansOfADenseSite(t *testing.T) {
	t.Parallel()
	const peaksW = 10 * 8600
	for seed := 1; seed <= 10; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			got := keepsAllButTheSwing(t, onLentFloors(seed, 2, 10, `{"at_s": 90, "do": "isolate", "target": "nodes:10", "for_s": 5}`))
			if got.SwingW > peaksW {
				t.Errorf("the draw swung by %.0f W", got.SwingW)
			}
		})
	}
}
