package scenario

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/battery"
)

// Store is a battery at the feed. The scheduler is told all of it but the charge, which it must read.
type Store struct {
	Units      int     `json:"units"`
	PowerW     float64 `json:"power_w"`
	EnergyJ    float64 `json:"energy_j"`
	Efficiency float64 `json:"efficiency"`
	LagMS      float64 `json:"lag_ms"`
	Charge     float64 `json:"charge"` // at time 0
	// StopsAtOnce makes it late only in beginning to give or take.
	StopsAtOnce bool `json:"stops_at_once,omitzero"`
	// ChargeError is by how much its readings of the charge are wrong, at times one way and at times the other.
	ChargeError float64 `json:"charge_error,omitzero"`
}

// defaultStore is what a file's store is where it does not say.
var defaultStore = Store{PowerW: missing, EnergyJ: missing, Efficiency: 0.9, Charge: 0.5}

// Description returns the store as the product is told of it. It is nil for no store.
func (s *Store) Description() *battery.Description {
	if s == nil {
		return nil
	}
	return &battery.Description{
		Units: s.Units, Power: site.Watts(s.PowerW), Joules: s.EnergyJ, Efficiency: s.Efficiency,
		Lag: Millis(s.LagMS), StopsAtOnce: s.StopsAtOnce, ChargeError: s.ChargeError,
	}
}

func (c *checker) store(s *Store) {
	if s == nil {
		return
	}
	before := len(c.problems)
	c.within("store.power_w", s.PowerW, 1, maxWatts)
	c.within("store.energy_j", s.EnergyJ, 1, maxWatts*MaxDurationS)
	c.within("store.lag_ms", s.LagMS, 0, 1000)
	c.within("store.charge", s.Charge, 0, 1)
	if len(c.problems) == before {
		err := s.Description().Check()
		c.need(err == nil, "store", "%v", err)
	}
}

func (s *Scenario) checkStoreFault(c *checker, e *Event) {
	if e.Do != LoseStore && e.Do != MuteStore {
		return
	}
	c.need(s.Site.Store != nil, "do", "%s needs site.store", e.Do)
	if s.Site.Store != nil {
		c.within("units", float64(e.Units), 0, float64(s.Site.Store.Units))
	}
}

// lasts reports whether an event has begun at an instant, and has not been undone.
func (e *Event) lasts(at time.Duration) bool {
	return Seconds(e.AtS) <= at && (e.ForS == 0 || at < Seconds(e.AtS+e.ForS))
}

// WorkingUnits returns how many of the store's units work at an instant.
func (s *Scenario) WorkingUnits(at time.Duration) int {
	units := s.Site.Store.Units
	for i := range s.Events {
		if e := &s.Events[i]; e.Do == LoseStore && e.lasts(at) {
			units -= max(e.Units, 1)
		}
	}
	return max(units, 0)
}

// StoreMuted reports whether no order reaches the store at an instant, and no reading comes back.
func (s *Scenario) StoreMuted(at time.Duration) bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool { return e.Do == MuteStore && e.lasts(at) })
}
