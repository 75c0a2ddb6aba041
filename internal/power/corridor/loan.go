package corridor

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// Loans put giants in counter-phase: while one rests, the others draw its watts, and it need not burn them.
//
// The ledger cannot count that. A borrower's limit is above its allocation, and is gone half a second after its last renewal.
// So a loan changes no setting in the ledger. It is made of promises, by which a node stays further inside its range for
// a time, and of permits, by which another may leave its own for no longer:
//
//	              promises                              has a permit
//	a lender      a limit as low as its least draw      to lower that least draw
//	a borrower    a least draw as high as its limit     to raise that limit
//
// The invariant is that, on each side of the corridor and at every instant to come,
//
//	the permits that may still hold ≤ the promises that are known to hold
//
// so the true sums stay within the ledger's. Each node, or else its guard, ends its permit by its own clock. A loan therefore unwinds
// in the right order with no message, whoever falls silent. For two equal giants, in watts for each accelerator:
//
//	                              lender's least, limit     borrower's least, limit
//	the ledger's settings         1,000   1,500             1,500   1,500
//	the lender rests              1,000   1,000
//	the borrower has its permit                             2,000   2,000
//	the lender has its permit       500   1,000
//
// and back up the same rows, before the lender computes or the borrower's lease ends.

const (
	// LongestLoan is the furthest ahead that a promise or a permit reaches.
	LongestLoan = 640 * time.Millisecond
	// loanStride is how finely a keeper dates them.
	loanStride = 10 * time.Millisecond
	loanSteps  = int64(LongestLoan / loanStride)
)

// Loan is a node's part in the loans. It replaces the last, as soon as the node's promises allow. Its times count from when the node asked.
type Loan struct {
	Lends bool `wire:"1"`
	// Narrow are the accelerators that are to make promises, from From until Until. A lender's keep a limit of at least Floor.
	Narrow site.Slots    `wire:"2"`
	From   time.Duration `wire:"3"`
	Until  time.Duration `wire:"4"`
	Floor  site.Watts    `wire:"5"`
	// Widen are those with a permit, each for By. They must be back in their ranges after For.
	Widen site.Slots    `wire:"6"`
	By    site.Watts    `wire:"7"`
	For   time.Duration `wire:"8"`
	// Again, unless it is 0, is when there may be a better loan to ask for.
	Again time.Duration `wire:"9"`
}

// Promise says that a node stays so many watts inside its range: under the top if it lends, and otherwise above the bottom.
type Promise struct {
	Lends bool          `wire:"1"`
	Watts site.Watts    `wire:"2"`
	For   time.Duration `wire:"3"`
}

// A side is the top of the corridor or its bottom.
type side int

const (
	top side = iota
	bottom
	sides
)

// sidesOf returns the sides of a node's promise and of its permit.
func sidesOf(lends bool) (promise, permit side) {
	if lends {
		return top, bottom
	}
	return bottom, top
}

// A stake is some watts in every step before end.
type stake struct {
	watts site.Watts
	end   int64
}

func stepOf(at mono.Time) int64 { return int64(at) / int64(loanStride) }

// account is a node's entry in a loanBook. The node may be using any of its permits, so it counts for the highest.
type account struct {
	promise stake
	permits []stake
}

func (a *account) permitted(step int64) (watts site.Watts) {
	for _, permit := range a.permits {
		if step < permit.end {
			watts = max(watts, permit.watts)
		}
	}
	return watts
}

// A loanBook has one side's promises and permits, summed for each step to come. It alone says whether a permit fits.
type loanBook struct {
	present int64
	steps   [loanSteps]struct{ promised, permitted site.Watts } // a ring
}

func (b *loanBook) advance(now mono.Time) {
	for b.present = max(b.present, stepOf(now)-loanSteps); b.present < stepOf(now); b.present++ {
		step := &b.steps[b.present%loanSteps]
		step.promised, step.permitted = 0, 0
	}
}

// promise replaces a node's promise.
func (b *loanBook) promise(a *account, promise stake) {
	promise.end = min(promise.end, b.present+loanSteps)
	for step := b.present; step < a.promise.end; step++ {
		b.steps[step%loanSteps].promised -= a.promise.watts
	}
	for step := b.present; step < promise.end; step++ {
		b.steps[step%loanSteps].promised += promise.watts
	}
	a.promise = promise
}

// promised returns the sum of the promises that last beyond an instant.
func (b *loanBook) promised(at mono.Time) site.Watts {
	if stepOf(at) >= b.present+loanSteps {
		return 0
	}
	return b.steps[stepOf(at)%loanSteps].promised
}

// reach returns the first step in which a node's permit would not fit.
func (b *loanBook) reach(a *account, watts site.Watts) int64 {
	end := b.present
	for ; end < b.present+loanSteps; end++ {
		step, more := &b.steps[end%loanSteps], watts-a.permitted(end)
		if more > 0 && step.permitted+more > step.promised {
			break
		}
	}
	return end
}

// permit enters a permit that fits.
func (b *loanBook) permit(a *account, permit stake) {
	for step := b.present; step < permit.end; step++ {
		b.steps[step%loanSteps].permitted += max(permit.watts-a.permitted(step), 0)
	}
	a.permits = slices.DeleteFunc(a.permits, func(old stake) bool {
		return old.end <= b.present || old.end <= permit.end && old.watts <= permit.watts
	})
	a.permits = append(a.permits, permit)
}

// takePromise enters the promise of a report that was made no earlier than sent.
func (k *Keeper) takePromise(now, sent mono.Time, m *member, promise Promise) {
	promised, other := sidesOf(promise.Lends)
	k.loans[top].advance(now)
	k.loans[bottom].advance(now)
	k.loans[other].promise(&m.accounts[other], stake{})
	k.loans[promised].promise(&m.accounts[promised], stake{promise.Watts, stepOf(sent.Add(shrunk(promise.For)))})
}

// lend returns the loan that is proposed for a node, with a permit for as long as that fits. It is nil if there is none.
func (k *Keeper) lend(now mono.Time, m *member) *Loan {
	// The nodes' promises may still be covering the last keeper's permits.
	if !k.opened || now.Sub(k.began) <= LongestLoan {
		return nil
	}
	loan := k.proposer.lend(now, k, m)
	if loan == (Loan{}) {
		return nil
	}
	_, permitted := sidesOf(loan.Lends)
	book, account, each := &k.loans[permitted], &m.accounts[permitted], loan.By
	if permitted == top {
		each = m.Hardware.Cost(each)
	}
	loan.For = 0
	if watts := each * site.Watts(loan.Widen.Count()); watts > 0 {
		end := book.reach(account, watts)
		book.permit(account, stake{watts, end})
		loan.For = max(shrunk(mono.Time(end*int64(loanStride)).Sub(now)), 0)
	}
	m.loan, m.loanEnds = loan, now.Add(loan.For)
	return new(loan)
}

// shrunk returns the least that a span on one clock can be on another.
func shrunk(d time.Duration) time.Duration { return d - d/200 }
