package corridor

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
)

// Feeders lend each other the room that they do not use. The site's swing in a window is at most the sum of the feeders' hulls in
// that same window, so a feeder can give up at once whatever of its part its hull does not fill. The invariant is that, in each window,
//
//	no feeder's hull widens past its part plus its [RoomLoan.Counted], and the Counted add up to no more than 0
//
// A borrower's hull stays wide for a window, which outlasts keepers and leaders. So the loans are in the replicated state,
// and room moves in two commands. With parts of 100 kW:
//
//	                                               lender's Given, Counted    borrower's
//	the borrower claims 40 kW more than its part          0     0               0     0
//	the leader lowers what the lender is given          −40     0               0     0
//	the lender's keeper has seen that, and holds 55
//	the leader counts it for less, and gives the room   −40   −40              40    40
//
// The room comes back in the same way, as the borrower's old sums pass out of the window.
//
// A keeper's word must bind its successors. So the leader believes a claim only if it is of the feeder's present epoch and of the
// latest loans, and a new keeper opens its ledger only under a contract that was made since it became the primary.

// RoomLoan is how far a feeder's room in one window differs from its own part. It is under 0 for a lender.
type RoomLoan struct {
	Window time.Duration `cbor:"1900,keyasint,omitempty" wire:"1"`
	Feeder site.FeederID `cbor:"1901,keyasint,omitempty" wire:"2"`
	// Given is what its keeper may widen to. Counted, which is no lower, is what its hull may already fill.
	Given   site.Watts `cbor:"1902,keyasint,omitempty" wire:"3"`
	Counted site.Watts `cbor:"1903,keyasint,omitempty" wire:"4"`
}

func (l RoomLoan) compare(other RoomLoan) int {
	return cmp.Or(cmp.Compare(l.Window, other.Window), cmp.Compare(l.Feeder, other.Feeder))
}

// Lending is all of a site's loans of room. Nobody changes one that has been made.
type Lending struct {
	// Serial counts the changes.
	Serial uint64 `cbor:"1904,keyasint,omitempty" wire:"1"`
	// Loans are in the order of their windows and then of their feeders. A feeder with just its own part has none.
	Loans []RoomLoan `cbor:"1905,keyasint,omitempty" wire:"2"`
}

// Of returns a feeder's loan in a window, which is of no watts if it has none.
func (l *Lending) Of(window time.Duration, feeder site.FeederID) RoomLoan {
	loan := RoomLoan{Window: window, Feeder: feeder}
	if at, found := slices.BinarySearchFunc(l.Loans, loan, RoomLoan.compare); found {
		return l.Loans[at]
	}
	return loan
}

// Follows reports whether these loans may replace the present ones: they were made from those, and create no room.
func (l *Lending) Follows(present *Lending) bool {
	counted := map[time.Duration]site.Watts{}
	for i, loan := range l.Loans {
		ordered := i == 0 || l.Loans[i-1].compare(loan) < 0
		if !ordered || loan.Given > loan.Counted {
			return false
		}
		counted[loan.Window] += loan.Counted
	}
	for _, sum := range counted {
		if sum > 0 {
			return false
		}
	}
	return l.Serial == present.Serial+1
}

// Claims is a keeper's word on its room.
type Claims struct {
	// Epoch is as in [Terms], and Serial is that of the loans that the keeper goes by.
	Epoch   uint64  `wire:"1"`
	Serial  uint64  `wire:"2"`
	Windows []Claim `wire:"3"`
}

// Claim is what a feeder has and could use in one window. Each amount but Own is counted from Own, and is no lower than the one before.
// Only Holds bears on the invariant.
type Claim struct {
	Window time.Duration `wire:"1"`
	// Own is its part of the tightest bound that has this window.
	Own site.Watts `wire:"2"`
	// Holds is what its hull fills, and Keeps what it needs to stand still or to come down.
	Holds site.Watts `wire:"3"`
	Keeps site.Watts `wire:"4"`
	// Starts would let its waiting jobs start now, and Rises would let all its jobs reach their limits.
	Starts site.Watts `wire:"5"`
	Rises  site.Watts `wire:"6"`
}

// wishes are what a proposer would have.
type wishes struct {
	// starts and rise are how far it would move the upper sum: for the jobs that wait, and in all. The second is under 0 for a fall.
	starts, rise site.Watts
	// give is the most of [StoreTerms.Give] that the feeder has the watts for.
	give float64
}

const (
	// A lender keeps keptSpare of its part beside its hull, so that small jobs start there at once.
	keptSpare = 0.05
	// A feeder begins to borrow for a rise of worthBorrowing of its narrowest bound, and goes on until under worthFinishing is left.
	worthBorrowing, worthFinishing = 0.25, 0.05
)

// takeLoans moves the ledger's bounds, which have just been set to the feeder's own parts, by its loans.
func (k *Keeper) takeLoans() {
	if k.terms.Lending.Serial > k.lending.Serial {
		k.lending = k.terms.Lending
	}
	for i := range k.ledger.windows {
		w := &k.ledger.windows[i]
		loan := k.lending.Of(w.Window, k.terms.Feeder)
		w.Watts = max(w.own+loan.Given, 0)
		w.counted = w.own + loan.Counted
	}
}

// informed reports whether the contract has every loan that an earlier keeper can have agreed to.
// A leader of release 0.5.0 dates no contract, and lends nothing.
func (t *Terms) informed() bool { return t.AsOf == 0 || t.AsOf >= t.Since }

// claims returns [Status.Claims].
func (k *Keeper) claims() *Claims {
	if !k.opened {
		return nil
	}
	claims := &Claims{Epoch: k.terms.Epoch, Serial: k.lending.Serial}
	for _, w := range k.ledger.windows {
		claim := k.claim(w)
		same := slices.IndexFunc(claims.Windows, func(other Claim) bool { return other.Window == w.Window })
		if same < 0 {
			claims.Windows = append(claims.Windows, claim)
		} else if claim.Own < claims.Windows[same].Own {
			claims.Windows[same] = claim
		}
	}
	return claims
}

func (k *Keeper) claim(w window) Claim {
	sums, widest, wishes := k.ledger.sums, k.ledger.widest(), k.proposer.wishes()
	// needs returns the room for a move, with what the planner leaves unused of any bound.
	needs := func(move site.Watts) site.Watts {
		moved := sums.plus(Range{move, move})
		return part(1/calmWidth, w.hull.hull(moved).Width()) - w.own
	}
	claim := Claim{Window: w.Window, Own: w.own, Holds: w.hull.Width() - w.own}

	fall := max(-wishes.rise, 0)
	if k.terms.Clearance > 0 {
		fall += part(clearanceWidth, widest)
	}
	keeps := max(needs(-fall)+part(keptSpare, w.own), part(busyWidth, widest)-w.own)
	ramps := k.terms.Slope > 0 // A ramp lowers the least draws with no order, and counts on the feeder's whole part.
	if ramps {
		keeps = 0
	}
	claim.Keeps = max(claim.Holds, min(keeps, 0))

	claim.Starts = claim.Keeps
	if wishes.starts > 0 && !ramps {
		claim.Starts = max(claim.Starts, needs(wishes.starts))
	}
	worth := worthBorrowing
	if w.Watts > w.own {
		worth = worthFinishing
	}
	rises := needs(max(wishes.rise, 0))
	if wishes.rise < part(worth, widest) || ramps {
		rises = min(rises, 0)
	}
	claim.Rises = max(claim.Starts, rises)
	return claim
}
