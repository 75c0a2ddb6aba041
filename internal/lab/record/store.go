package record

import (
	"fmt"

	"splay/internal/lab/plant"
)

// Store returns the battery that the feed's draw is measured after, or nil if the site has none. Its
// orders must come in time order with the flows.
func (m *Meter) Store() *plant.Store { return m.store }

// feed records what the feed carried on a site with a store.
func (m *Meter) feed(f plant.Feed) {
	for i, seconds := range m.spans(f.From, f.To) {
		row, share := &m.rows[i], seconds/Interval.Seconds()
		row.DrawW += f.DrawW * share
		row.StoreW += f.GivingW * share
		row.PeakW = max(row.PeakW, f.DrawW)
		row.StoreJ = f.Joules
	}
}

// addStore adds the store's columns.
func (m *Meter) addStore(run *Run) {
	if m.store == nil {
		return
	}
	giving, joules := run.Column("store_w"), run.Column("store_j")
	for i, row := range m.rows {
		giving[i], joules[i] = row.StoreW, row.StoreJ
	}
}

// paidW returns the draw that needs no surge rating: the grants, and what a store takes beside them within the cap.
func (r *Row) paidW() float64 {
	granted := float64(r.GrantedW)
	return min(granted+max(-r.StoreW, 0), max(granted, float64(r.CapW)))
}

// StoreUse is what a store did after settling, in parts of the energy that the feed carried.
type StoreUse struct {
	// Loss is what it turned into heat, Spent is by how much its charge fell, and Throughput is what it gave.
	Loss       float64 `json:"store_loss_share"`
	Spent      float64 `json:"store_spent_share"`
	Throughput float64 `json:"store_throughput_share"`
}

// mostSpent is the highest [StoreUse.Spent] of a run whose goodput is not owed to an emptied store.
const mostSpent = 0.01

func (u *StoreUse) String() string {
	text := fmt.Sprintf("lost %.2f%% of the energy, gave %.2f%%, and spent %.2f%% from its charge", 100*u.Loss, 100*u.Throughput, 100*u.Spent)
	if u.Spent > mostSpent {
		text += ", so the goodput is not one that would last"
	}
	return text
}

// measureStore returns the store's use, or nil if the site has none.
func (r *Run) measureStore() *StoreUse {
	store := r.Scenario.Site.Store
	if store == nil {
		return nil
	}
	before := store.Charge * store.EnergyJ
	if first := r.settledRow(); first > 0 {
		before = r.Power[first-1].StoreJ
	}
	var energy, net, given float64
	for _, row := range r.Settled() {
		energy += row.DrawW * Interval.Seconds()
		net += row.StoreW * Interval.Seconds()
		given += max(row.StoreW, 0) * Interval.Seconds()
	}
	spent := before - r.Power[len(r.Power)-1].StoreJ
	energy = max(energy, 1)
	return &StoreUse{Loss: (spent - net) / energy, Spent: spent / energy, Throughput: given / energy}
}
