package plant_test

import (
	"math"
	"testing"
	"time"

	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
	"splay/internal/power/battery"
)

// newStore returns a store of 400 W and 4 kJ, half full and 10 ms late, under a load of 1 kW. Its order holds the feed at just that for 30 s.
func newStore(stopsAtOnce bool, events ...scenario.Event) (*plant.Store, *plant.Feed) {
	s := &scenario.Scenario{DurationS: 100, Events: events}
	s.Site.Store = &scenario.Store{Units: 4, PowerW: 400, EnergyJ: 4000, Efficiency: 0.8, LagMS: 10, Charge: 0.5, StopsAtOnce: stopsAtOnce}
	var latest plant.Feed
	store := plant.NewStore(s, func(f plant.Feed) { latest = f })
	store.Load(0, 1000)
	store.Order(0, battery.Order{Low: 1000, High: 1000, Charge: 0.5, Term: 30 * time.Second})
	return store, &latest
}

func wantFeed(t *testing.T, store *plant.Store, atS float64, watts int) {
	t.Helper()
	if got := store.Read(scenario.Seconds(atS)).Feed; int(got) != watts {
		t.Errorf("at %g s the feed carries %v, want %d W", atS, got, watts)
	}
}

func TestAStoreFollowsLateWithinItsPowerAndCharge(t *testing.T) {
	store, feed := newStore(false)
	store.Load(time.Second, 500)
	wantFeed(t, store, 1.009, 500)
	wantFeed(t, store, 1.011, 900)
	wantFeed(t, store, 7.25, 900) // 2 kJ at 400 W × 0.8 take 6.25 s
	wantFeed(t, store, 7.27, 500)
	store.Load(10*time.Second, 1200)
	wantFeed(t, store, 29.99, 1000)
	wantFeed(t, store, 30.02, 1200)
	if feed.Joules > 1e-3 {
		t.Errorf("200 W for 20 s left %g J of 4 kJ", feed.Joules)
	}
}

func TestAStoreThatStopsLateAddsItsPowerToARise(t *testing.T) {
	for stopsAtOnce, peak := range map[bool]int{false: 1400, true: 1100} {
		store, _ := newStore(stopsAtOnce)
		store.Load(time.Second, 700)
		store.Load(2*time.Second, 1100)
		wantFeed(t, store, 2.005, peak)
		wantFeed(t, store, 2.011, 1000)
	}
}

func TestAStoreDoesNothingOnceItsOrderHasLapsed(t *testing.T) {
	store, _ := newStore(false)
	store.Order(0, battery.Order{Low: 1100, High: 1200, Charge: 0.5, Term: time.Second})
	wantFeed(t, store, 0.99, 1100)
	wantFeed(t, store, 1.02, 1000)
	if holds := store.Read(2 * time.Second).Holds; holds != (battery.Order{}) {
		t.Errorf("it still holds %+v", holds)
	}
}

func TestAStoreMovesTowardItsChargeInsideTheBand(t *testing.T) {
	store, _ := newStore(false)
	store.Order(0, battery.Order{Low: 900, High: 1100, Charge: 0.75, Term: time.Minute})
	wantFeed(t, store, 1, 1100)
	if charge := store.Read(50 * time.Second).Charge; math.Abs(charge-0.75) > 1e-3 {
		t.Errorf("the charge came to %g", charge)
	}
}

func TestALostUnitKeepsItsCharge(t *testing.T) {
	store, feed := newStore(false, scenario.Event{AtS: 1, Do: scenario.LoseStore, ForS: 10})
	store.Load(2*time.Second, 2000)
	wantFeed(t, store, 3, 1700)
	wantFeed(t, store, 10, 2000)
	if math.Abs(feed.Joules-500) > 1e-3 {
		t.Errorf("%g J are left, want the lost unit's 500", feed.Joules)
	}
	wantFeed(t, store, 11.5, 1600)
}
