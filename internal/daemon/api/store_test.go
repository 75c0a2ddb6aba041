package api

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/power/battery"
	"splay/internal/power/curtail"
	"splay/internal/power/telemetry"
)

func TestASiteIsToldOfAnAllowanceOnlyWhileOneIsOffered(t *testing.T) {
	some := battery.Allowance{Take: 1e6}
	for name, c := range map[string]struct {
		view     storeView
		readOnly bool
		use      pb.StoreUse
		reason   string
	}{
		"no leader": {use: pb.StoreUse_STORE_USE_NONE, reason: "there is no word from a leader"},
		"sealed":    {view: storeView{driven: true, Status: battery.Status{Heard: true, Allowance: some}}, use: pb.StoreUse_STORE_USE_ALLOWANCE},
		"unsealed": {
			view: storeView{driven: true, Status: battery.Status{Heard: true, Allowance: some, Statistical: true}}, use: pb.StoreUse_STORE_USE_STATISTICAL,
		},
		"full": {view: storeView{driven: true, Status: battery.Status{Heard: true, Reason: battery.Full}}, use: pb.StoreUse_STORE_USE_NONE, reason: "it is nearly full"},
		"only read": {
			view: storeView{driven: true, Status: battery.Status{Heard: true, Reason: battery.NoBand}}, readOnly: true, use: pb.StoreUse_STORE_USE_READ_ONLY,
		},
		"frozen": {
			view:     storeView{driven: true, Status: battery.Status{Reason: battery.Silent}, StoreNews: StoreNews{Problem: "it is frozen"}},
			readOnly: true, use: pb.StoreUse_STORE_USE_NONE, reason: "it is frozen",
		},
	} {
		got := c.view.message(&battery.Description{Units: 4, ReadOnly: c.readOnly})
		if got.GetUse() != c.use || got.GetReason() != c.reason || (got.GetReading() != nil) != c.view.Heard {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestACurtailedSitesDrawIsByTheStoresMeter(t *testing.T) {
	n, nodes := news{store: storeView{feed: telemetry.Feed{Watts: 40e3}}}, new(16e3)
	if site, feeder := *n.shownDraw(curtail.Scope{}, nodes), *n.shownDraw(curtail.OnFeeder(0), nodes); site != 40e3 || feeder != 16e3 {
		t.Errorf("the site draws %g W, and its feeder %g W", site, feeder)
	}
	n.store.feed = telemetry.Feed{Hidden: true}
	if got := n.shownDraw(curtail.Scope{}, nodes); got != nil {
		t.Errorf("beside a store that is not heard, the site draws %g W", *got)
	}
}
