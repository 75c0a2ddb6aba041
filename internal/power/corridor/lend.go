package corridor

import (
	"slices"
	"time"

	"splay/internal/base/site"
)

// This file is the leader's part in lending room: see room.go.

// worthLending is the least change, as a part of some feeder's own room, that is worth a command.
const worthLending = 0.02

// FeederEpoch is a feeder that has nodes, and its present epoch in the leader's state.
type FeederEpoch struct {
	Feeder site.FeederID
	Epoch  uint64
}

// account is one feeder's loan in one window, as the leader works out the next.
type account struct {
	RoomLoan
	// claim is nil if the feeder's keeper has made none that can be believed. Its loan then stands.
	claim *Claim
	goal  site.Watts
}

// Lend returns the loans that are to follow the present ones, or nil if those are to stay. bounds is empty unless the site is sealed.
func (w *Watch) Lend(now site.Time, present *Lending, bounds []Bound, feeders []FeederEpoch) *Lending {
	var windows []time.Duration
	for _, b := range bounds {
		windows = append(windows, b.Window)
	}
	slices.Sort(windows)
	next := &Lending{Serial: present.Serial + 1}
	due := false
	for _, window := range slices.Compact(windows) {
		accounts := w.accounts(now, present, window, feeders)
		setGoals(accounts)
		approachGoals(accounts)
		for _, a := range accounts {
			due = due || a.differsFrom(present.Of(window, a.Feeder))
			if a.Given != 0 || a.Counted != 0 {
				next.Loans = append(next.Loans, a.RoomLoan)
			}
		}
	}
	repaid := len(next.Loans) == 0 && len(present.Loans) > 0
	if !due && !repaid {
		return nil
	}
	slices.SortFunc(next.Loans, RoomLoan.compare)
	return next
}

func (a *account) differsFrom(was RoomLoan) bool {
	change := max(a.Given-was.Given, was.Given-a.Given, was.Counted-a.Counted)
	return a.claim != nil && change > part(worthLending, a.claim.Own)
}

// accounts lists the feeders' loans in a window. Each is counted for no more than its keeper's claim shows that it may use.
func (w *Watch) accounts(now site.Time, present *Lending, window time.Duration, feeders []FeederEpoch) (accounts []account) {
	listed := map[site.FeederID]bool{}
	for _, f := range feeders {
		listed[f.Feeder] = true
		accounts = append(accounts, account{RoomLoan: present.Of(window, f.Feeder), claim: w.claim(now, f, present.Serial, window)})
	}
	for _, loan := range present.Loans {
		if loan.Window == window && !listed[loan.Feeder] { // It has lost its last node, and so has no part and no hull.
			accounts = append(accounts, account{RoomLoan: loan, claim: &Claim{}})
		}
	}
	for i := range accounts {
		if a := &accounts[i]; a.claim != nil {
			a.Counted = min(a.Counted, max(a.Given, a.claim.Holds))
		}
	}
	return accounts
}

// claim returns a feeder's claim in a window, if that is recent and binds the feeder's present keeper and all later ones.
func (w *Watch) claim(now site.Time, f FeederEpoch, serial uint64, window time.Duration) *Claim {
	status := w.recent(now, f.Feeder)
	if status == nil || status.Claims == nil {
		return nil
	}
	claims := status.Claims
	at := slices.IndexFunc(claims.Windows, func(c Claim) bool { return c.Window == window })
	if at < 0 || claims.Epoch != f.Epoch || claims.Serial != serial {
		return nil
	}
	return &claims.Windows[at]
}

// setGoals shares out the site's room. Each feeder has what it keeps. The rest goes to the jobs that wait, then to the rises that
// fit in their feeders' own parts, then to the other rises, and last to the feeders that have lent it. So nothing is lent that is not wanted.
func setGoals(accounts []account) {
	var left site.Watts
	for i := range accounts {
		a := &accounts[i]
		a.goal = a.Counted
		if a.claim != nil {
			a.goal = a.claim.Keeps
		}
		left -= a.goal
	}
	fill := func(level func(*Claim) site.Watts) {
		lacks := func(a *account) site.Watts {
			if a.claim == nil {
				return 0
			}
			return level(a.claim) - a.goal
		}
		left = shareOut(accounts, left, lacks, func(a *account, watts site.Watts) { a.goal += watts })
	}
	if left > 0 {
		fill(func(c *Claim) site.Watts { return c.Starts })
		fill(func(c *Claim) site.Watts { return min(c.Rises, 0) })
		fill(func(c *Claim) site.Watts { return c.Rises })
	} else {
		// There is none to spare, as when a fault has taken a feeder far past its part. To borrow for that one would only freeze the others too.
		left = 0
		for i := range accounts {
			a := &accounts[i]
			a.goal = min(a.goal, a.Counted)
			left -= a.goal
		}
	}
	fill(func(*Claim) site.Watts { return 0 })
}

// approachGoals lowers loans at once, and raises them by as much as no feeder is counted for.
func approachGoals(accounts []account) {
	var free site.Watts
	for i := range accounts {
		a := &accounts[i]
		if a.claim != nil {
			a.Given = min(a.goal, a.Counted)
		}
		free -= a.Counted
	}
	shareOut(accounts, free, func(a *account) site.Watts { return a.goal - a.Counted }, func(a *account, watts site.Watts) {
		a.Counted += watts
		a.Given = a.Counted
	})
}

// shareOut gives every account the same part of what it lacks, out of some watts, and returns what is left of those.
func shareOut(accounts []account, watts site.Watts, lacks func(*account) site.Watts, give func(*account, site.Watts)) site.Watts {
	var lacking site.Watts
	for i := range accounts {
		lacking += max(lacks(&accounts[i]), 0)
	}
	served := min(float64(watts)/float64(max(lacking, 1)), 1)
	for i := range accounts {
		if given := min(part(served, lacks(&accounts[i])), watts); given > 0 {
			give(&accounts[i], given)
			watts -= given
		}
	}
	return watts
}
