package lease

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A primary waits this long, in vouched running time, for nodes that have not
// confirmed. It is longer than a lease, so any node that still has one has been
// told to come. It waits longer while other servers keep any, or it is slow itself, which gives them
// time to come and the leader time to replace it; but a lower cap waits for that only if many have strayed.
const (
	patience      = 700 * time.Millisecond
	strayPatience = 2 * time.Second
)

// recount is a primary's count of the older watts that have entered its epoch.
type recount struct {
	share     site.Watts
	count     site.Watts // less what has been burnt
	bequests  map[Incarnation]site.Watts
	confirmed int
	waited    time.Duration
	pressed   bool // a lower cap or rating is waiting
	makesRoom bool // a higher floor is waiting
	held      bool // as in the Book

	closedIn uint64    // a Book.Version that holds the close
	sealAt   mono.Time // when the last lease of an older epoch has surely ended
	sealed   bool      // older watts are refused
	minted   bool
}

// Bequest hands a controller's pools of older epochs to a counting primary, so
// that they are not stranded until it mints. Total only grows, so a bequest may
// be repeated or lost.
type Bequest struct {
	Feeder site.FeederID `wire:"1"`
	Epoch  Epoch         `wire:"2"`
	Total  site.Watts    `wire:"3"`
}

// Census is what a primary knows of a feeder's nodes.
type Census struct {
	Enrolled int
	Strays   int // served by other controllers
	// Slow says that the primary is strained, and may have turned some away.
	Slow bool
}

// astray reports whether many nodes reach other controllers but not the primary.
func (c Census) astray() bool { return c.Strays*10 > c.Enrolled }

// Follow takes a later Book, and reports whether that finished a recount here.
func (l *Ledger) Follow(book *Book) (minted bool) {
	if int(l.feeder) >= len(book.Feeders) {
		return false
	}
	l.page = book.Feeders[l.feeder]
	// A recount that is done has replaced all older watts.
	l.accounts = slices.DeleteFunc(l.accounts, func(a *account) bool { return a.epoch < l.page.Minted })
	if l.bequest.Epoch != l.page.Epoch {
		l.bequest = Bequest{Feeder: l.feeder, Epoch: l.page.Epoch}
	}

	if l.Primary() {
		a := l.account(l.page.Epoch)
		if a.recount == nil {
			a.recount = &recount{share: l.page.Mint(), bequests: map[Incarnation]site.Watts{}}
		}
		a.recount.pressed = book.cutWaits(&l.page) || book.derating()
		a.recount.makesRoom = book.Covered < book.Enrolled
		a.recount.held = book.Held
		if a.recount.closedIn == 0 && l.page.Oldest == a.epoch {
			a.recount.closedIn = book.Version
		}
	}
	if a := l.find(l.page.Minted); a != nil && a.recount != nil && !a.recount.minted {
		a.pool += a.recount.share - a.recount.count
		a.recount.count, a.recount.minted, minted = a.recount.share, true, true
	}
	l.gather()
	return minted
}

// counting reports whether a takes older watts.
func (l *Ledger) counting(a *account) bool {
	return a != nil && a.recount != nil && !a.recount.sealed && a.epoch == l.page.Epoch
}

// Recount advances this primary's recount, and returns the step that Raft should
// commit, if there is one. ran is the vouched running time since the last call,
// and witnessed is [Voucher.Witnessed].
func (l *Ledger) Recount(now mono.Time, ran time.Duration, witnessed uint64, census Census) (Change, bool) {
	if !l.Primary() || !l.page.Counting() {
		return Change{}, false
	}
	l.gather()
	r := l.find(l.page.Epoch).recount
	change := Change{Step: Close, Feeder: l.feeder, Epoch: l.page.Epoch}
	if r.closedIn == 0 {
		r.waited += ran
		limit := patience
		if census.astray() || (census.Strays > 0 || census.Slow) && !r.pressed {
			limit = strayPatience
		}
		return change, l.page.Epoch == 1 || r.confirmed >= census.Enrolled || r.waited >= limit
	}
	if r.sealAt == 0 && witnessed >= r.closedIn {
		r.sealAt = now.Add(Term + Drift)
	}
	r.sealed = r.sealAt != 0 && now >= r.sealAt
	change.Step = Done
	if drawn := l.find(l.page.Epoch).drawn(); r.held && drawn > r.share { // No share can cover those watts, so the charge alone does.
		change.Step, change.Share = Keep, drawn
		return change, r.sealed && r.count <= r.share
	}
	return change, r.sealed && r.count <= r.share && !l.uncovered()
}

// Sealed returns from when no server can tell a node of an older epoch, or [mono.Never] if this primary does not know yet.
func (l *Ledger) Sealed() mono.Time {
	if a := l.find(l.page.Epoch); a != nil && a.recount != nil && a.recount.sealAt != 0 {
		return a.recount.sealAt
	}
	return mono.Never
}

// Cutting reports whether a lower cap or rating waits for the recount here, in a cluster that is not held.
func (l *Ledger) Cutting() bool {
	a := l.find(l.page.Epoch)
	return a != nil && a.recount != nil && a.recount.pressed && !a.recount.held && !a.recount.minted
}

// MakesRoom is Cutting for a higher floor. To the other nodes that is a cut, so it too must wait until their readings have come down.
func (l *Ledger) MakesRoom() bool {
	a := l.find(l.page.Epoch)
	return a != nil && a.recount != nil && a.recount.makesRoom && !a.recount.held && !a.recount.minted
}

// Overdue reports whether the recount here waits for nothing but watts over the
// share to be handed back.
func (l *Ledger) Overdue() bool {
	a := l.find(l.page.Epoch)
	return a != nil && a.recount != nil && a.recount.sealed && (a.recount.count > a.recount.share || l.uncovered())
}

// SealedFor returns how long ago an Overdue recount was sealed.
func (l *Ledger) SealedFor(now mono.Time) time.Duration {
	return now.Sub(l.find(l.page.Epoch).recount.sealAt)
}

// Recalls reports whether a cut has waited for a whole lease, since its recount was sealed, for watts that nodes have borrowed.
// The allocations fit the share, so a primary ends that wait by extending no loan, whatever its leveller proposes.
func (l *Ledger) Recalls(now mono.Time) bool {
	if !l.Cutting() {
		return false
	}
	r := l.find(l.page.Epoch).recount
	return r.count > r.share && r.sealed && now.Sub(r.sealAt) >= Term && l.page.Allots()
}

// uncovered reports whether this primary's recount would lower the feeder's charge under what its
// nodes hold and overdraw. The watts that it frees would go to others while they are still drawn here.
func (l *Ledger) uncovered() bool {
	a := l.find(l.page.Epoch)
	return l.page.Share < l.page.Charge && a.drawn()+l.exports+l.unheard > a.recount.share
}

// drawn returns what the nodes of a recount hold and overdraw.
func (a *account) drawn() site.Watts { return a.recount.count - a.pool + a.overdrawn }

// burn destroys pooled watts while the count is over the share.
func (l *Ledger) burn(a *account) {
	if r := a.recount; r != nil && r.count > r.share {
		burnt := min(r.count-r.share, l.beyond(a, l.owed))
		a.pool -= burnt
		r.count -= burnt
	}
}

// drain empties the pools of the epochs before the latest, as far as the pools still keep some watts.
func (l *Ledger) drain(keep site.Watts) (total site.Watts) {
	for _, a := range l.accounts {
		if a.epoch < l.page.Epoch {
			watts := l.beyond(a, keep)
			total, a.pool = total+watts, a.pool-watts
		}
	}
	return total
}

// gather counts a primary's own older pools into its new epoch.
func (l *Ledger) gather() {
	if a := l.find(l.page.Epoch); l.counting(a) {
		l.inherit(a, l.drain(-l.exports)) // The exports come too.
	}
}

func (l *Ledger) inherit(a *account, watts site.Watts) {
	a.pool += watts
	a.recount.count += watts
	l.burn(a)
}

// Bequeath gives up the older pools to another controller that is counting, and
// returns what to send it, if anything.
func (l *Ledger) Bequeath() (Bequest, bool) {
	if l.Primary() || !l.page.Counting() {
		return Bequest{}, false
	}
	l.bequest.Total += l.drain(l.owed)
	return l.bequest, l.bequest.Total > 0
}

// Inherit takes another controller's bequest, unless it comes too late.
func (l *Ledger) Inherit(from Incarnation, bequest Bequest) {
	if a := l.find(bequest.Epoch); l.counting(a) && bequest.Total > a.recount.bequests[from] {
		l.inherit(a, bequest.Total-a.recount.bequests[from])
		a.recount.bequests[from] = bequest.Total
	}
}
