package api_test

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

func TestAnOrderThatRestsOnIdleNodesStatedDrawIsMet(t *testing.T) {
	operator := apitest.StartScenario(t, `{"duration_s": 3600,
		"site": {"cap_w": 20000, "nodes": 2, "accelerators_per_node": 8, "node_base_w": 2500, "node_idle_w": 1500},
		"accelerator": {"peak_w": 700, "floor_w": 200, "idle_w": 70},
		"jobs": [{"name": "late", "count": 1, "accelerators": 1, "submit_s": 3000}]}`, 1).Client(auth.Founder)
	must(operator.Curtail(t.Context(), &pb.CurtailRequest{CapW: 3500}))
	eventually(t, "it is met", func() bool {
		return must(operator.ListCurtailments(t.Context(), &pb.ListCurtailmentsRequest{})).GetCurtailments()[0].GetMet()
	})
}

// The job has computed, and has stalled by the time of the order. Its eight accelerators could each add 1.4 kW.
func TestAnOrderGivesTheWattsOfTheRestingAcceleratorsThatItWaitsFor(t *testing.T) {
	operator := apitest.StartScenario(t, `{"duration_s": 3600,
		"site": {"cap_w": 20000, "swing_w": 1000000, "swing_seal": "off", "nodes": 1, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 1, "accelerators": 8, "period_s": 1, "exchange_w": 500}],
		"events": [{"at_s": 15, "do": "stall", "for_s": 3000}]}`, 1).Client(auth.Founder)
	got := must(operator.Curtail(t.Context(), &pb.CurtailRequest{CapW: 8000})).GetCurtailments()[0]
	if got.GetMet() || got.GetUntestedW() != 11_200 {
		t.Errorf("the answer is %v", got)
	}
}
