package lease

import (
	"slices"

	"splay/internal/base/site"
)

// Ledger is one controller's watts of one feeder: a pool for each live epoch.
// It gives only what is in a pool, and only its recount adds to their sum.
type Ledger struct {
	self     Incarnation
	feeder   site.FeederID
	page     Feeder
	accounts []*account
	bequest  Bequest
	reserve
	trade
}

// account is the pool of one epoch.
type account struct {
	epoch     Epoch
	pool      site.Watts
	overdrawn site.Watts // the sum over its sessions
	recount   *recount   // if this incarnation is the epoch's primary
}

func (a *account) free() site.Watts { return max(a.pool-a.overdrawn, 0) }

// Session is what a controller remembers of one node, and must keep for as long
// as the node is enrolled. The zero Session has heard nothing.
type Session struct {
	serial Serial // of the newest ask
	number uint64 // of the newest session opened here, within serial.Boot

	account                    *account // nil once the node has left
	given, returned, overdrawn site.Watts
	confirmed                  bool // the node knows that the session is open
}

// Held returns the most that the node can hold from this session.
func (s *Session) Held() site.Watts { return s.given - s.returned }

// Given returns the session's total, with what was carried in.
func (s *Session) Given() site.Watts { return s.given }

// Outcome is what a Ledger made of an ask.
type Outcome uint8

// The outcomes. With any but Ignored, the lease may be extended.
const (
	Ignored   Outcome = iota // repeated, overtaken or malformed
	Elsewhere                // the session is not this controller's
	Refused                  // it cannot be opened here
	Opened                   // it is new, and served
	Served
)

// NewLedger returns a Ledger with no watts.
func NewLedger(self Incarnation, feeder site.FeederID) *Ledger {
	return &Ledger{self: self, feeder: feeder}
}

// Take books an ask: it ends the session that the node has left, opens the one
// that it names, and takes back what it has returned.
func (l *Ledger) Take(s *Session, ask *Ask) Outcome {
	if !ask.Serial.after(s.serial) || min(ask.Carried, ask.Returned, ask.Overdrawn, ask.Taken) < 0 {
		return Ignored
	}
	if ask.Serial.Boot != s.serial.Boot {
		l.leave(s, 0)
		s.number = 0
	}
	s.serial = ask.Serial
	if ask.Session == s.number+1 {
		// The node went straight from here, so what it neither carried nor still draws is free.
		l.leave(s, s.Held()-max(ask.Carried, ask.Taken)-ask.Overdrawn)
	} else if ask.Session > s.number {
		l.leave(s, 0)
	}
	if ask.Server != l.self {
		return Elsewhere
	}

	outcome := Served
	if ask.Session > s.number {
		if !l.open(s, ask) {
			return Refused
		}
		outcome = Opened
	}
	a := s.account
	if a == nil || ask.Session != s.number || a.epoch < l.page.Minted || ask.Returned > s.given {
		return Refused
	}
	if ask.Returned > s.returned {
		a.pool += ask.Returned - s.returned
		s.returned = ask.Returned
	}
	a.overdrawn += ask.Overdrawn - s.overdrawn
	s.overdrawn = ask.Overdrawn
	if a.recount != nil && !s.confirmed && ask.Echo != 0 {
		s.confirmed = true
		a.recount.confirmed++
	}
	l.burn(a)
	return outcome
}

// open starts a session with the watts that the node carries, if they may come.
func (l *Ledger) open(s *Session, ask *Ask) bool {
	if ask.Epoch == 0 || ask.Epoch < l.page.Minted || ask.Epoch > l.page.Epoch || ask.From > ask.Epoch {
		return false
	}
	a := l.account(ask.Epoch)
	if ask.From < ask.Epoch && ask.Carried > 0 {
		if !l.counting(a) || ask.From < l.page.Minted {
			return false
		}
		a.recount.count += ask.Carried
	}
	*s = Session{serial: s.serial, number: ask.Session, account: a, given: ask.Carried}
	return true
}

// leave ends a session. Whatever it held beyond freed is elsewhere, or frozen.
func (l *Ledger) leave(s *Session, freed site.Watts) {
	if a := s.account; a != nil {
		a.pool += max(freed, 0)
		a.overdrawn -= s.overdrawn
		if s.confirmed {
			a.recount.confirmed--
		}
		*s = Session{serial: s.serial, number: s.number}
		l.gather()
	}
}

// Forget ends the session of a node that is no longer enrolled.
func (l *Ledger) Forget(s *Session) { l.leave(s, 0) }

func (l *Ledger) find(epoch Epoch) *account {
	if i := slices.IndexFunc(l.accounts, func(a *account) bool { return a.epoch == epoch }); i >= 0 {
		return l.accounts[i]
	}
	return nil
}

// account returns an epoch's pool, which is empty at first.
func (l *Ledger) account(epoch Epoch) *account {
	a := l.find(epoch)
	if a == nil {
		a = &account{epoch: epoch}
		l.accounts = append(l.accounts, a)
	}
	return a
}

// Keeps reports whether the session is open here, in an epoch that is not closed.
func (l *Ledger) Keeps(s *Session) bool { return s.account != nil && s.account.epoch >= l.page.Oldest }

// Holds returns what a session holds of watts that have not been minted again.
func (l *Ledger) Holds(s *Session) site.Watts {
	if s.account == nil || s.account.epoch < l.page.Minted {
		return 0
	}
	return s.Held()
}

// Pool returns what may be given in a session.
func (l *Ledger) Pool(s *Session) site.Watts {
	if !l.Keeps(s) {
		return 0
	}
	return l.beyond(s.account, max(l.owed, l.withheld))
}

// Give gives as much of watts as the pool has.
func (l *Ledger) Give(s *Session, watts site.Watts) {
	if watts = min(watts, l.Pool(s)); watts > 0 {
		s.account.pool -= watts
		s.given += watts
	}
}

// Pools returns the sum of the pools, overdrawn watts included.
func (l *Ledger) Pools() (total site.Watts) {
	for _, a := range l.accounts {
		total += a.pool
	}
	return total
}

// Page returns the feeder's page of the latest Book.
func (l *Ledger) Page() *Feeder { return &l.page }

// Primary reports whether this incarnation is the latest epoch's primary.
func (l *Ledger) Primary() bool { return l.page.Primary == l.self }
