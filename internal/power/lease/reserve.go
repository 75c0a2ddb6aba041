package lease

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A server covers an instant if its pools keep, until then, all that any node may draw beyond the watts that it holds:
//
//	owed = Σ over the nodes whose pledges last until then: max(Taken − held, 0)
//	     + Σ over all others: Highest × weight
//
// No node holds more than its allocation at an instant that is not covered. So the cap holds at every instant. Either
// no node is above its allocation, and the allocations fit the charge. Or each node draws only watts that it holds or
// that one pool keeps for it, and the recounts conserve those.
//
// A cover rests on watts of some epochs, in the pools and with the nodes. It ends for new leases when the oldest of those
// is closed, exactly as a lease on such watts would, and so no node still uses it when they are minted again.

// reserve is what a Ledger gives to nobody.
type reserve struct {
	// owed is kept in the pools of epoch since and later, until covered at least.
	owed    site.Watts
	since   Epoch
	covered mono.Time
	// withheld is kept from the nodes too, but a recount may burn it or bequeath it. It includes owed.
	withheld site.Watts
	// unheard is what silent nodes' accelerators that are known to have failed may draw. No recount lowers the charge past it.
	unheard site.Watts
}

// Earliest returns the earliest epoch that a cover made now may rest on. While one cover runs, the next may not rest on
// older watts. Other servers still honour the first, and would go on doing so after those had been minted again.
func (l *Ledger) Earliest(now mono.Time) Epoch {
	if now < l.covered {
		return max(l.page.Oldest, l.since)
	}
	return l.page.Oldest
}

// Cover covers the feeder for [Cover] ahead if the pools have what is owed, and reports whether they do.
// oldest is the earliest epoch of the pledges that were counted.
func (l *Ledger) Cover(now mono.Time, owed site.Watts, oldest Epoch) bool {
	var pools site.Watts
	for _, a := range l.accounts {
		if owed+l.exports > 0 && a.epoch >= l.Earliest(now) && a.pool > 0 {
			pools, oldest = pools+a.pool, min(oldest, a.epoch)
		}
	}
	if pools < owed+l.exports {
		return false
	}
	l.owed, l.since, l.covered = owed, oldest, now.Add(Cover)
	return true
}

// Save keeps whatever comes into the pools, up to owed, for a cover that cannot be made yet.
// It never keeps less than a cover that is still running needs.
func (l *Ledger) Save(now mono.Time, owed site.Watts) {
	if now >= l.covered {
		l.owed, l.since = 0, l.page.Oldest
	}
	l.owed = max(l.owed, owed)
}

// Covered returns the latest instant that this server has covered, and the oldest epoch that this rests on.
func (l *Ledger) Covered() (mono.Time, Epoch) { return l.covered, l.since }

// Repay turns watts that the latest Cover kept for a pledged node into watts that it holds.
func (l *Ledger) Repay(s *Session, watts site.Watts) {
	if !l.Keeps(s) {
		return
	}
	watts = min(watts, l.owed, s.account.pool)
	l.owed, s.account.pool, s.given = l.owed-watts, s.account.pool-watts, s.given+watts
}

// Withhold keeps so much of the pools from the nodes, in case silent ones draw it. They are known to be able to draw unheard.
func (l *Ledger) Withhold(watts, unheard site.Watts) { l.withheld, l.unheard = watts, unheard }

// Release withholds so many watts less.
func (l *Ledger) Release(watts site.Watts) { l.withheld = max(l.withheld-watts, 0) }

// beyond returns how much may leave a pool if the pools are to keep some watts.
func (l *Ledger) beyond(a *account, keep site.Watts) site.Watts {
	if a.epoch < l.since {
		return a.free()
	}
	spare := -keep - l.exports
	for _, other := range l.accounts {
		if other.epoch >= l.since {
			spare += other.free()
		}
	}
	return max(min(a.free(), spare), 0)
}
