package sim

import (
	"fmt"
	"testing"
)

// With no ballast to land on, the draw is more than 3 U lower on the nodes' allocations.
func TestPowerReturnsFromTheAllocationsWithinTheSwing(t *testing.T) {
	t.Parallel()
	run, err := Run(t.Context(), parse(t, `{"duration_s": 140, "settle_s": 45, "site": {"cap_w": 600000, "nodes": 30, "accelerators_per_node": 16, "feeders": 2},
		"accelerator": {"ballast": false}, "jobs": [{"name": "a", "count": 480, "accelerators": 1, "duty": 0.6, "exchange_w": 400}],
		"events": [{"at_s": 40, "do": "set_network", "loss": 1, "for_s": 15}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	got, before, after := run.Judge(), run.Power[390].DrawW, run.Power[1390].DrawW
	if !got.Held() || got.RawSwingUnits >= 3 || after < 0.98*before {
		t.Errorf("swung by %.2f U, and the draw came back to %.0f of %.0f W", got.RawSwingUnits, after, before)
	}
}

// Each of the eight feeders wobbles by about the width of its band, and some get a primary that has only just started.
func TestJobsAreNoSlowerAfterAnOutageThanInIt(t *testing.T) {
	for _, outage := range []struct {
		dead, seconds int
		ballast       bool
	}{{3, 15, true}, {3, 15, false}, {5, 30, true}, {4, 70, true}} {
		t.Run(fmt.Sprintf("%+v", outage), func(t *testing.T) {
			t.Parallel()
			back := 35 + outage.seconds
			run, err := Run(t.Context(), parse(t, `{"duration_s": %d, "settle_s": 30,
				"site": {"cap_w": 960000, "nodes": 80, "accelerators_per_node": 8, "controllers": 5, "feeders": 8},
				"accelerator": {"ballast": %v}, "jobs": [{"name": "a", "count": 320, "accelerators": 2}],
				"events": [{"at_s": 35, "do": "kill", "target": "controllers:%d", "for_s": %d}]}`, back+11, outage.ballast, outage.dead, outage.seconds), Options{})
			if err != nil {
				t.Fatal(err)
			}
			speed := func(from, until int) (work float64) {
				for _, row := range run.Power[10*from : 10*until] {
					work += row.Work / float64(until-from)
				}
				return work
			}
			for second := back; second < back+10; second++ {
				if part := speed(second, second+1) / speed(back-10, back); part < 0.99 {
					t.Fatalf("%d s after the outage, the jobs ran at %.3f of their speed in it", second-back, part)
				}
			}
		})
	}
}
