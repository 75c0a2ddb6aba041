package remote

import (
	"strings"
	"testing"

	pb "splay/api/splayv1"
)

func TestACutThatWaitsForTheStoreSaysSo(t *testing.T) {
	for _, waits := range []bool{false, true} {
		for _, said := range []string{
			siteCap(&pb.GetSiteResponse{CapW: 50e3, CapInForceW: 80e3, Store: &pb.StoreStatus{HoldsCut: waits}}),
			outlook(&pb.Curtailment{State: pb.CurtailmentState_CURTAILMENT_STATE_HOLDING, AwaitsStore: waits}),
		} {
			if strings.Contains(said, "the store") != waits {
				t.Errorf("waiting is %t, and it says %q", waits, said)
			}
		}
	}
}
