package sim

import (
	"fmt"
	"testing"

	"splay/internal/lab/record"
	"splay/test/openbug"
)

// smallCutInAnOutage cuts a standing site's cap by a quarter of its grid's limit, while target is cut off from 32 s to 41 s.
// A standing node backs off while it is not answered, so a feeder's nodes return over about two seconds.
func smallCutInAnOutage(t *testing.T, seed int, target, laterEvents string) *record.Summary {
	t.Helper()
	run, err := Run(t.Context(), parse(t, `{"seed": %d, "duration_s": 62, "settle_s": 25,
		"site": {"cap_w": 138000, "nodes": 24, "accelerators_per_node": 4, "swing_w": 53000, "limits_from_s": 20,
			"grid": [{"window_s": 5, "swing_w": 12000}]},
		"accelerator": {"overshoot": 0.05}, "jobs": [{"name": "j", "count": 24, "accelerators": 4, "even": true}],
		"events": [{"at_s": 32, "for_s": 9, "do": "isolate", "target": %q}, {"at_s": 35, "do": "set_cap", "cap_w": 135000}%s]}`,
		seed, target, laterEvents), Options{StandFrom: 1})
	if err != nil {
		t.Fatal(err)
	}
	return run.Judge()
}

func leaderDiesAt(seconds float64) string {
	return fmt.Sprintf(`, {"at_s": %v, "do": "kill", "target": "leader"}`, seconds)
}

func TestASmallCutInAnOutageKeepsAGridsLimitAsTheNodesReturn(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"feeder:0", "controllers:2"} {
		for seed := 1; seed <= 4; seed++ {
			if got := smallCutInAnOutage(t, seed, target, ""); !got.Held() || got.SlowestCapCutS == 0 || got.SlowestCapCutS > 10 {
				t.Errorf("%s cut off, seed %d: the cut took %.1f s, and the promises were %v", target, seed, got.SlowestCapCutS, got.Promises)
			}
		}
	}
}

func TestASmallCutKeepsAGridsLimitIfTheLeaderDiesAsTheNodesReturn(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 4; seed++ {
		for _, at := range []float64{41.3, 41.5, 41.7, 41.9} {
			if got := smallCutInAnOutage(t, seed, "feeder:0", leaderDiesAt(at)); !got.Held() {
				t.Errorf("seed %d, killed at %v s: %v", seed, at, got.Promises)
			}
		}
	}
}

func TestALateElectionAmongReturningNodesKeepsAGridsLimit(t *testing.T) {
	t.Parallel()
	share := smallCutInAnOutage(t, 1, "feeder:0", leaderDiesAt(42.2)).GridShares[0]
	openbug.ExpectAtTimes(t, "a new leader makes room for the last nodes to return", share > 1, "the swing was %.2f of its limit", share)
}
