package api_test

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

// The store falls silent as the leader dies, so the next leader cannot know how the last order ended.
func TestACutAndACurtailmentSayThatTheyWaitForTheStore(t *testing.T) {
	operator := apitest.StartScenario(t, `{"duration_s": 3600,
		"site": {"cap_w": 30000, "swing_w": 10000, "swing_seal": "off", "nodes": 2, "accelerators_per_node": 8, "controllers": 3,
			"store": {"units": 4, "power_w": 20000, "energy_j": 1e7, "lag_ms": 2, "stops_at_once": true, "charge": 0.5}},
		"jobs": [{"name": "a", "count": 2, "accelerators": 8}],
		"events": [{"at_s": 14, "do": "mute_store"}, {"at_s": 14, "do": "kill", "target": "leader", "for_s": 1}]}`, 1).Client(auth.Founder)
	holdsCut := func() bool { return must(operator.GetSite(t.Context(), &pb.GetSiteRequest{})).GetStore().GetHoldsCut() }
	if holdsCut() {
		t.Error("the store holds a cut that was never ordered")
	}
	if got := must(operator.Curtail(t.Context(), &pb.CurtailRequest{CapW: 25000})).GetCurtailments()[0]; got.GetMet() || !got.GetAwaitsStore() {
		t.Errorf("the curtailment is %v", got)
	}
	if must(operator.SetCap(t.Context(), &pb.SetCapRequest{CapW: 20000})).GetInForce() || !holdsCut() {
		t.Error("the cut does not wait for the store")
	}
}
