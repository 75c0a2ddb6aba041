package state

import (
	"errors"

	"splay/internal/cluster/events"
	"splay/internal/power/battery"
	"splay/internal/power/registers"
)

// Store returns the site's store of energy, or nil if it has none. The caller must not change it.
func (s *State) Store() *battery.Description { return s.head.Wiring.Store }

// checkStore returns what is wrong with the store. A simulated one has no link.
func (w *Wiring) checkStore() error {
	linked := !w.StoreLink.Equal(&registers.Link{})
	if w.Store == nil && linked {
		return errors.New("it has an address, and no description")
	}
	if w.Store == nil {
		return nil
	}
	if err := w.Store.Check(); err != nil || !linked {
		return err
	}
	return w.StoreLink.Check(!w.Store.ReadOnly)
}

// addStore enters the store's settings for the record of events.
func (w *Wiring) addStore(all *events.Settings) {
	const of = "the store"
	if w.Store == nil {
		return
	}
	all.Add(of, "units", w.Store.Units)
	all.Add(of, "power_w", w.Store.Power)
	all.Add(of, "energy_j", int64(w.Store.Joules))
	all.Add(of, "efficiency", w.Store.Efficiency)
	all.Add(of, "lag_s", w.Store.Lag)
	all.Add(of, "stops_at_once", w.Store.StopsAtOnce)
	all.Add(of, "charge_error", w.Store.ChargeError)
	all.Add(of, "read_only", w.Store.ReadOnly)
	all.Add(of, "address", w.StoreLink.Address)
	all.Add(of, "unit_id", w.StoreLink.Unit)
	for _, r := range w.StoreLink.Map {
		all.Add(of, "register_"+string(r.Point), r)
	}
}
