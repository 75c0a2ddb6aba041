package sim

import (
	"slices"
	"testing"

	"splay/test/openbug"
)

// A standing node backs off while it is not answered, so a feeder's nodes return from an outage over about two seconds.
// The cut is a quarter of the grid's limit.
func TestASmallCutInAnOutageKeepsAGridsLimitAsTheNodesReturn(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"feeder:0", "controllers:2"} {
		for seed := 1; seed <= 4; seed++ {
			run, err := Run(t.Context(), parse(t, `{"seed": %d, "duration_s": 62, "settle_s": 25,
				"site": {"cap_w": 138000, "nodes": 24, "accelerators_per_node": 4, "swing_w": 53000, "limits_from_s": 20,
					"grid": [{"window_s": 5, "swing_w": 12000}]},
				"accelerator": {"overshoot": 0.05}, "jobs": [{"name": "j", "count": 24, "accelerators": 4, "even": true}],
				"events": [{"at_s": 32, "for_s": 9, "do": "isolate", "target": %q}, {"at_s": 35, "do": "set_cap", "cap_w": 135000}]}`,
				seed, target), Options{StandFrom: 1})
			if err != nil {
				t.Fatal(err)
			}
			if got := run.Judge(); !got.Held() || got.SlowestCapCutS == 0 || got.SlowestCapCutS > 10 {
				t.Errorf("%s cut off, seed %d: the cut took %.1f s, and the promises were %v", target, seed, got.SlowestCapCutS, got.Promises)
			}
		}
	}
}

func TestASmallCutKeepsAGridsLimitIfTheLeaderDiesAsTheNodesReturn(t *testing.T) {
	t.Parallel()
	broken := 0
	for seed := 1; seed <= 4; seed++ {
		for _, at := range []float64{41.3, 41.5, 41.7, 41.9} {
			run, err := Run(t.Context(), parse(t, `{"seed": %d, "duration_s": 62, "settle_s": 25,
				"site": {"cap_w": 138000, "nodes": 24, "accelerators_per_node": 4, "swing_w": 53000, "limits_from_s": 20,
					"grid": [{"window_s": 5, "swing_w": 12000}]},
				"accelerator": {"overshoot": 0.05}, "jobs": [{"name": "j", "count": 24, "accelerators": 4, "even": true}],
				"events": [{"at_s": 32, "for_s": 9, "do": "isolate", "target": "feeder:0"}, {"at_s": 35, "do": "set_cap", "cap_w": 135000},
					{"at_s": %g, "do": "kill", "target": "leader"}]}`, seed, at), Options{StandFrom: 1})
			if err != nil {
				t.Fatal(err)
			}
			if slices.Contains(run.Judge().Broken(), "grid") {
				broken++
			}
		}
	}
	openbug.Expect(t, "a new leader does not wait for the nodes that have yet to return", broken > 0, "%d of 16 runs passed the limit", broken)
}
