package remote

import (
	"fmt"

	pb "splay/api/splayv1"
)

// storeFields says how the site's store stands, if it has one.
// awaitsStore is the clause of a cut or a curtailment that the store's last order holds back.
const awaitsStore = "; it waits for the store's last order to end, so if the store stays silent, disconnect it and take it out of the wiring"

func storeFields(t table, store *pb.StoreStatus) {
	if store == nil {
		return
	}
	t.field("Store", storeUse(store)+when(store.GetReason() != "", "; %s", store.GetReason()))
	r := store.GetReading()
	if r == nil {
		return
	}
	working := store.GetEnergyJ() * float64(r.GetUnits()) / float64(store.GetUnits())
	flow := "giving " + watts(r.GetGivingW())
	if r.GetGivingW() < 0 {
		flow = "taking " + watts(-r.GetGivingW())
	}
	t.field("Store's charge", fmt.Sprintf("%s of %s, %s; %d of %d units work", percent(r.GetCharge()), energy(working), flow, r.GetUnits(), store.GetUnits()))
	t.field("Store's band", when(r.GetHighW() > 0, "%s to %s", watts(r.GetLowW()), watts(r.GetHighW())))
	t.field("Store's wear", fmt.Sprintf("%.2f full cycles under this leader, and an estimated %s lost", store.GetGivenJ()/store.GetEnergyJ(), energy(store.GetLostJ()))+
		when(r.Health != nil, "; its health is %s", percent(r.GetHealth())))
	if r.FeedW != nil {
		t.field("Measured by", "the store's meter on the feed; the feeders' draws are before the store")
	} else {
		t.field("Measured by", "the nodes, so the draw and the swing are before the store")
	}
}

func storeUse(store *pb.StoreStatus) string {
	counted := fmt.Sprintf("take %s and give %s", watts(store.GetTakeW()), watts(store.GetGiveW()))
	switch store.GetUse() {
	case pb.StoreUse_STORE_USE_ALLOWANCE:
		return "counted on to " + counted + ", with one unit spare"
	case pb.StoreUse_STORE_USE_STATISTICAL:
		return "ready to " + counted + " of what feedback misses, which is statistical and no guarantee"
	case pb.StoreUse_STORE_USE_READ_ONLY:
		return "only read: it smooths by itself, and is not counted on"
	default:
		return "not counted on"
	}
}
