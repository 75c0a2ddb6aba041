package corridor

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/battery"
)

// A store at the feed lets the nodes leave the corridor, for a term. The leader orders it to hold the feed within the sum of the
// feeders' corridors. Least draws may then be lower, and limits higher, by what it can surely take and give. The invariant is that
//
//	the nodes' draw is within the corridor, widened by an allowance that the store can keep up until the last node has stopped using it
//
// So the feed is always between the corridor as it is and the corridor as the store was last told it. The ledgers still go by
// the settings that the nodes return to. They only remember their sums for as much longer as an order can be out of date.
//
// Every accelerator gets the same part of its peak. Offers of different times and of different leaders can therefore be in use
// side by side, and add up to no more than the highest of them. No term rests on two clocks agreeing:
//
//	0.0 s  the keeper stamps its status with its own clock
//	0.2 s  the leader orders that band for 3 s, and the store confirms it; so the order lasts until the stamp plus 3 s at least
//	0.5 s  the keeper has the offer, and tells each node that asks how long is left, counted from its ask
//	2.4 s  a node that has heard nothing more goes back to its settings, and its guard does so if it is dead

// Band is a keeper's part of the store's band, beside [Status.Corridor].
type Band struct {
	Stamp Stamp `wire:"1"`
	// Peaks is the sum of the accelerators' peaks, and Granted what the nodes hold, with their floors.
	Peaks   site.Watts `wire:"2"`
	Granted site.Watts `wire:"3"`
	// Sure is what is within the true corridor wherever the accelerators are that count from idle to peak. It may be empty.
	Sure Range `wire:"4"`
	// Offsets is how far the true corridor can lie above the stated one: see offset.go. Silent is the sum of the silent nodes' floors.
	Offsets Range      `wire:"5"`
	Silent  site.Watts `wire:"6"`
}

// Stamp is an instant on one keeper's clock.
type Stamp struct {
	Keeper uint64    `wire:"1"`
	At     mono.Time `wire:"2"`
}

// StoreTerms is a store's part of the [Contract]. Nobody changes one that has been sent.
type StoreTerms struct {
	// Overhang is by how much the band that the store holds can be older than the corridor.
	Overhang time.Duration `wire:"1"`
	// Take and Give are parts of each accelerator's peak. They may be used until For after a feeder's stamp.
	Take   float64       `wire:"2"`
	Give   float64       `wire:"3"`
	For    time.Duration `wire:"4"`
	Stamps []Stamp       `wire:"5"`
	// Beyond says that what the store gives needs no grant, as far as the surge rating goes.
	Beyond bool `wire:"6"`
	// Ending is the part of the draw that is about to end, and that the corridor is to come down ahead of.
	Ending float64 `wire:"7"`
	// Gives says that the store can raise the limits at all. The surge rating is then kept for its lag.
	Gives bool `wire:"8"`
}

// Allowance is a store's part of a [Grant].
type Allowance struct {
	// Take is how far each least draw may be under its setting, and Give is what each limit may cost beyond its own.
	battery.Allowance `wire:"1"`
	// For counts from when the node asked.
	For time.Duration `wire:"2"`
	// Beyond says that Give needs no grant, as far as the surge rating goes.
	Beyond bool `wire:"3"`
}

// overhang returns by how much longer than its window a sum counts.
func (c *Contract) overhang() time.Duration {
	if c.Store == nil {
		return 0
	}
	return c.Store.Overhang
}

// Surges reports whether the nodes may use the feed's surge rating.
func (c *Contract) Surges() bool { return c.Store == nil || !c.Store.Gives }

// Memory returns for how long sums count against any of the bounds.
func (c *Contract) Memory() time.Duration { return Memory(c.Bounds) + c.overhang() }

// band returns [Status.Band]. Its Granted is left to the caller.
func (k *Keeper) band(now mono.Time) *Band {
	if k.terms.Store == nil || !k.opened {
		return nil
	}
	rest := k.rest()
	band := &Band{Stamp: Stamp{k.id, now}, Sure: k.ledger.sums.plus(Range{rest, rest - k.pool.width})}
	for _, m := range k.members {
		hw := m.Hardware
		band.Peaks += site.Watts(hw.Accelerators) * hw.Peak
		band.Offsets.Least -= hw.Base
		if m.heard == 0 { // It counts from idle to peak, or for nothing. Either way it lies somewhere in that range.
			band.Sure = band.Sure.minus(m.counted)
			band.Offsets.Most += m.anything().Most
		} else {
			band.Sure = band.Sure.plus(Range{m.unknown, -m.unknown})
		}
		if m.silent(now) {
			band.Offsets.Least -= site.Watts(hw.Accelerators)*hw.Idle + m.counted.Least
			band.Silent += hw.NodeFloor()
		}
	}
	return band
}

// unknown returns the width of the accelerators that count from idle to peak, though they may be in a narrower range.
func (r *Report) unknown(hw *site.Hardware) (width site.Watts) {
	for i := range r.Groups {
		group := &r.Groups[i]
		if group.Holds == anything(hw) && (group.Fresh || group.span(hw.Peak, hw) != group.Holds) {
			width += group.Holds.times(group.Slots.Count()).Width()
		}
	}
	return width
}

// TakeOffer takes a store's latest terms ahead of the next Tend, since their term is running. It leaves it to Tend to add a store or drop one.
func (k *Keeper) TakeOffer(store *StoreTerms) {
	if store != nil && k.terms.Store != nil && store.Overhang == k.terms.Store.Overhang {
		k.terms.Store = store
		k.offer = k.terms.offered(k.id)
	}
}

// offered returns the stamp from which the store's offer counts. It is the zero Stamp unless the offer is to this keeper.
func (t *Terms) offered(keeper uint64) Stamp {
	if t.Store != nil {
		if at := slices.IndexFunc(t.Store.Stamps, func(s Stamp) bool { return s.Keeper == keeper }); at >= 0 {
			return t.Store.Stamps[at]
		}
	}
	return Stamp{}
}

// allowance returns [Grant.Allowance]. A node that has enrolled since the stamp is not among those that the offer was divided by.
func (k *Keeper) allowance(now mono.Time, m *member) *Allowance {
	store := k.terms.Store
	if k.offer == (Stamp{}) || m.enrolled > k.offer.At {
		return nil
	}
	left := k.offer.At.Add(store.For).Sub(now)
	if left <= 0 {
		return nil
	}
	peak := float64(m.Hardware.Peak)
	watts := battery.Allowance{Take: site.Watts(store.Take * peak), Give: site.Watts(min(store.Give, k.proposer.wishes().give) * peak)}
	return &Allowance{Allowance: watts, For: left, Beyond: store.Beyond}
}

// aided returns a setting with an allowance.
func (s Setting) aided(allowance battery.Allowance, hw *site.Hardware) Setting {
	s.Least -= allowance.Take
	if s.Least <= hw.Idle {
		s.Least = 0
	}
	if s.Open {
		s.Limit = min(s.Limit+hw.Afford(allowance.Give), hw.Peak)
	}
	return s
}

// Aid widens the settings of the last Step by as much of an allowance as lets the limits add up to no more than limits.
// It reports whether that has changed any. The ranges that the node reports stay those of the settings.
func (n *Node) Aid(allowance battery.Allowance, limits site.Watts) (changed bool) {
	aided := func(c *card, give site.Watts) Setting {
		// A probe must be seen, and a limit that is held under the granted one lacks the watts already.
		if c.written.Limit < c.granted.Limit || c.use.Job == 0 {
			give = 0
		}
		return c.written.aided(battery.Allowance{Take: allowance.Take, Give: give}, n.hw)
	}
	give := highest(0, allowance.Give, func(give site.Watts) bool {
		var sum site.Watts
		for i := range n.cards {
			sum += aided(&n.cards[i], give).Limit
		}
		return sum <= limits
	})
	for i := range n.cards {
		c := &n.cards[i]
		next := c.written
		if allowance != (battery.Allowance{}) {
			next = aided(c, give)
		}
		widened := Range{c.written.Least - next.Least, next.Limit - c.written.Limit}
		changed = changed || widened != c.widened
		c.widened = widened
	}
	return changed
}

// Aided returns what an accelerator is to have, as of the last Step and Aid.
func (n *Node) Aided(slot int) Setting {
	c := &n.cards[slot]
	return Setting{Limit: c.written.Limit + c.widened.Most, Least: c.written.Least - c.widened.Least, Open: c.written.Open}
}

// AidedCost returns what a node must hold above its floor to use the allowance of a grant, if its settings cost some watts.
// ratio is that of the node's surge rating, or 0.
func AidedCost(cost site.Watts, report *Report, allowance *Allowance, ratio float64, hw *site.Hardware) site.Watts {
	var raised site.Watts
	for _, group := range report.Groups {
		if group.Job != 0 {
			raised += site.Watts(group.Slots.Count()) * (group.aided(allowance.Allowance, hw).Limit - group.Limit)
		}
	}
	whole := hw.NodeFloor() + cost + hw.Cost(raised)
	if allowance.Beyond && ratio > 1 {
		whole = site.Watts(float64(whole)/ratio) + 2 // for rounding
	}
	return max(cost, whole-hw.NodeFloor())
}
