package dashboard_test

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

func TestThePageSaysWhatTheStoreIsCountedOnFor(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	cluster := &edited{SplayClient: apitest.Start(t).Client(auth.Founder)}
	cluster.edit.Store(new(func(s *pb.GetSiteResponse) {
		s.Store = &pb.StoreStatus{
			Units: 4, EnergyJ: 7.2e6, Use: pb.StoreUse_STORE_USE_ALLOWANCE, TakeW: 3e6, GiveW: 1e6, GivenJ: 1.8e7, LostJ: 1.8e6,
			Reading: &pb.StoreReading{Units: 3, Charge: 0.4, GivingW: -2e6, Health: new(0.97)},
		}
	}))
	p.open(openGateway(t, cluster).Link)
	for _, text := range []string{"to take, and 1 MW to give", "taking 2 MW; 3 of 4 units work", "2.5 cycles", "500 Wh lost; its health is 97%"} {
		p.see("#tiles", text)
	}
	cluster.edit.Store(new(func(s *pb.GetSiteResponse) {
		s.Store = &pb.StoreStatus{Units: 4, Use: pb.StoreUse_STORE_USE_NONE, Reason: "<b>it is frozen</b>"}
	}))
	p.see("#tiles", "as if it had none; <b>it is frozen</b>")
	p.await(`!document.querySelector("#tiles").textContent.includes("units work")`)
}
