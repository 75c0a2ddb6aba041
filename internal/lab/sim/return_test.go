package sim

import "testing"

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
