package lease

import (
	"slices"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/wiring"
)

// Limit is a named limit beneath a feeder, such as a rack. The pools cannot keep it, since they
// pass watts between any two nodes. Three rules do:
//
//  1. Only a primary raises a node, which is to give it more than it carried into its session.
//     It waits until a majority has answered a ping that it sent after that session began.
//  2. A primary counts a node at its peak until it knows better. It does once the node has been in
//     a session with it after a majority had the Book that made it primary: by rule 1, no earlier
//     primary can raise that node again. It knows all nodes once its recount is sealed.
//  3. It raises a node only as far as every limit above the node has room, by that count.
//
// So of all the primaries that have ever raised a node beneath a limit, the latest has a count
// that fits the limit and that no node exceeds, wherever the node goes.
type Limit struct {
	Allowance
	out     site.Watts // the sum of its outlets' counts
	outlets int
}

// Allowance is what the nodes beneath a limit may hold together above their floors.
type Allowance struct {
	ID    wiring.ID
	Watts site.Watts
}

// Outlet is a node's place beneath its feeder, as one server sees it.
type Outlet struct {
	// Path has the limits above the node, from the lowest. The slice is replaced, never changed.
	Path []*Limit
	span site.Watts // from its floor to its peak

	// Once it is known, the node holds and overdraws at most mark.
	known bool
	mark  site.Watts
	epoch Epoch // of its latest session here
	gone  bool  // it is no longer enrolled, but its last lease may still be out
}

func (o *Outlet) count() site.Watts {
	if o.known {
		return o.mark
	}
	return max(o.span, o.mark)
}

// set changes what is known of the node, and the limits' sums with it.
func (o *Outlet) set(known bool, mark site.Watts) {
	before := o.count()
	o.known, o.mark = known, mark
	if step := o.count() - before; step != 0 {
		for _, limit := range o.Path {
			limit.out += step
		}
	}
}

// Marked returns the most that the node is known to hold.
func (o *Outlet) Marked() site.Watts { return o.mark }

// branch is a Ledger's account of the limits beneath its feeder.
type branch struct {
	limits  map[wiring.ID]*Limit
	outlets []*Outlet
	// listed is a Book.Version as of which, or later, all the outlets are.
	listed uint64

	// This incarnation has been the primary of every epoch since the Book of version reign, if that
	// is not 0. A majority was known to have that Book at witnessed.
	reign     uint64
	witnessed mono.Time
	// wary is set if the reign began while the limits were changing. A node that was just
	// revoked is then missing from the outlets, so only a seal shows what the others may have.
	wary bool
}

// Connect enters a node beneath some limits, or moves it there with what it holds. It also takes their latest allowances.
func (l *Ledger) Connect(o *Outlet, span site.Watts, path []Allowance) {
	if o.span == span && slices.EqualFunc(o.Path, path, func(have *Limit, told Allowance) bool { return have.ID == told.ID }) {
		for i, limit := range o.Path {
			limit.Allowance = path[i]
		}
		return
	}
	var next []*Limit
	for _, allowance := range path {
		if l.limits == nil {
			l.limits = map[wiring.ID]*Limit{}
		}
		limit := l.limits[allowance.ID]
		if limit == nil {
			limit = &Limit{}
			l.limits[allowance.ID] = limit
		}
		limit.Allowance, next = allowance, append(next, limit)
	}
	l.route(o, span, next)
}

// AddOutlet returns the outlet of a new node, which lies beneath no limit yet.
func (l *Ledger) AddOutlet() *Outlet {
	l.outlets = append(l.outlets, &Outlet{})
	return l.outlets[len(l.outlets)-1]
}

// Disconnect takes out a node that is no longer enrolled. It counts until a recount has ended its leases.
func (l *Ledger) Disconnect(o *Outlet) { o.gone = true }

func (l *Ledger) route(o *Outlet, span site.Watts, path []*Limit) {
	old, was := o.Path, o.count()
	o.Path, o.span = path, span
	for _, limit := range path {
		limit.out, limit.outlets = limit.out+o.count(), limit.outlets+1
	}
	for _, limit := range old {
		if limit.out, limit.outlets = limit.out-was, limit.outlets-1; limit.outlets == 0 {
			delete(l.limits, limit.ID)
		}
	}
}

// Limits returns how many limits have nodes beneath them.
func (l *Ledger) Limits() int { return len(l.limits) }

// Listed records that every node has been connected as of a Book.Version, or later.
func (l *Ledger) Listed(version uint64) { l.listed = max(l.listed, version) }

// followReign comes before the page is replaced. What is known of the nodes lasts only while no other primary comes between.
func (l *Ledger) followReign(next *Feeder, version uint64) {
	unbroken := l.reign != 0 && next.Primary == l.self && next.Epoch <= l.page.Epoch+1
	if !unbroken && l.reign != 0 || next.Branch.Split != l.page.Branch.Split {
		for _, o := range l.outlets {
			o.set(false, 0)
		}
	}
	if !unbroken {
		if l.reign, l.witnessed, l.wary = 0, 0, next.Branch.Settling(); next.Primary == l.self {
			l.reign = version
		}
	}
}

// Witness takes [Voucher.Witnessed].
func (l *Ledger) Witness(now mono.Time, witnessed uint64) {
	if l.reign != 0 && l.witnessed == 0 && witnessed >= l.reign {
		l.witnessed = now
	}
}

// Meter follows a [Ledger.Take] that opened or served a session. steady says that the node's agent has
// had a lease for a whole Term, so that no grant of an agent before it can be left.
func (l *Ledger) Meter(now mono.Time, o *Outlet, s *Session, ask *Ask, steady bool) {
	if s.began == 0 {
		s.began = now
	}
	if !l.page.Branch.Split || l.reign == 0 || !l.Keeps(s) {
		return
	}
	o.epoch = max(o.epoch, s.account.epoch)
	proven := steady && !l.wary && l.witnessed != 0 && ask.Echo >= l.witnessed
	mark := s.Held() + s.overdrawn
	if steady && (o.known || proven) {
		s.ceiling = s.Held()
	} else {
		mark = max(mark, o.mark, s.ceiling)
	}
	o.set(o.known || proven, mark)
}

// Room returns the most that the limits of a feeder that is Split let a node be given. vouched is [Voucher.Since].
func (l *Ledger) Room(o *Outlet, s *Session, vouched mono.Time) site.Watts {
	room := o.span - s.Held()
	if l.reign == 0 || !o.known || vouched <= s.began || l.listed < l.page.Branch.Kept {
		return min(room, max(s.ceiling-s.Held(), 0))
	}
	// The node's count covers what it holds, and so much more is no raise of the count.
	counted := o.count() - s.Held() - s.overdrawn
	for _, limit := range o.Path {
		room = min(room, counted+limit.Watts-limit.out)
	}
	return max(room, min(s.ceiling, o.span)-s.Held(), 0)
}

// GiveWithin is [Ledger.Give], as far as the limits above the node have room.
func (l *Ledger) GiveWithin(o *Outlet, s *Session, watts site.Watts, vouched mono.Time) {
	if !l.page.Branch.Split {
		l.Give(s, watts)
		return
	}
	l.Give(s, min(watts, l.Room(o, s, vouched)))
	if s.ceiling = max(s.ceiling, s.Held()); l.reign != 0 {
		o.set(o.known, max(o.mark, s.Held()+s.overdrawn))
	}
}

// seal follows the end of all leases of earlier epochs. A node that has had no session here
// in this epoch holds nothing, since only the primary lets watts into an epoch.
func (l *Ledger) seal() {
	l.wary = false
	l.outlets = slices.DeleteFunc(l.outlets, func(o *Outlet) bool {
		if o.epoch < l.page.Epoch {
			o.set(true, 0)
		} else {
			o.set(true, o.mark)
		}
		spent := o.gone && o.epoch < l.page.Epoch
		if spent {
			l.route(o, 0, nil)
		}
		return spent
	})
}

// Unwired reports whether the nodes have yet to fit the limits that this epoch is to put in force.
func (l *Ledger) Unwired() bool {
	if b := &l.page.Branch; b.Opened == b.Kept {
		return false
	}
	for _, limit := range l.limits {
		if limit.out > limit.Watts {
			return true
		}
	}
	return l.listed < l.page.Branch.Opened
}

// Since returns an instant such that a majority have answered pings that were sent then or later.
func (v *Voucher) Since() mono.Time { return v.since }
