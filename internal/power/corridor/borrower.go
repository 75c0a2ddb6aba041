package corridor

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// This file is a node's side of the loans, whether it lends or borrows.

// A lender whose watts have yet to come back asks for them every recallEvery, for recallFor.
const recallEvery, recallFor = 15 * time.Millisecond, 200 * time.Millisecond

// dated is a Loan on the node's clock. The instants are those at which to write.
type dated struct {
	Loan
	from, until, ends mono.Time
}

func (d *dated) narrows(now mono.Time, slot int) bool {
	return d.Narrow&(1<<slot) != 0 && d.from <= now && now < d.until && (d.Lends || now < d.ends)
}

// permit returns by how much an accelerator may now leave its range.
func (d *dated) permit(now mono.Time, slot int) site.Watts {
	if d.Widen&(1<<slot) == 0 || now >= d.ends {
		return 0
	}
	return d.By
}

// loans is what a node keeps of its loans.
type loans struct {
	// loan is in force, and offered is the keeper's latest.
	loan, offered dated
	// promised is until when the accelerators must keep their bounds.
	promised mono.Time
	// The guard lowers no limit by itself before lowers, and raises none before raises.
	lowers, raises mono.Time
	// lent is when the node last lent, and asks is when it should next ask its server, or 0.
	lent, asks mono.Time
}

// Offer takes the loan of the newest reply, which is nil if that has none. The node asked at sent, and needs lead to end a permit.
func (n *Node) Offer(sent mono.Time, loan *Loan, lead time.Duration) {
	n.offered = dated{}
	if loan == nil {
		return
	}
	n.offered = dated{*loan, sent.Add(loan.From), sent.Add(min(loan.Until, LongestLoan)), sent.Add(min(loan.For, LongestLoan) - lead)}
	if loan.Again > 0 {
		n.askBy(sent.Add(loan.Again))
	}
}

func (n *Node) askBy(at mono.Time) {
	if n.asks == 0 || at < n.asks {
		n.asks = at
	}
}

// Guarded takes the instants before which the guard, as of the last order that it has answered, lowers and raises no limit by itself.
func (n *Node) Guarded(lowers, raises mono.Time) { n.lowers, n.raises = lowers, raises }

// adopt puts the offered loan in force, unless that would break a promise. A borrower's rests on its permit.
func (n *Node) adopt(now mono.Time) {
	was, next := &n.loan, &n.offered
	covers := next.Lends == was.Lends && (was.Lends || next.By >= was.By && was.Widen&^next.Widen == 0 && next.ends >= n.promised)
	if now >= n.promised || covers {
		n.loan = *next
	}
	for i := 0; now >= n.promised && i < len(n.cards); i++ {
		n.cards[i].bound = 0
	}
}

// wanted returns the limit that an accelerator should have under the loan, if there are watts for it.
func (n *Node) wanted(now mono.Time, slot int) site.Watts {
	c := &n.cards[slot]
	limit := c.granted.Limit
	if !n.loan.Lends {
		return max(min(limit+n.loan.permit(now, slot), n.hw.Peak), c.bound)
	}
	if n.loan.narrows(now, slot) {
		limit, n.lent = min(limit, max(c.granted.Least, n.loan.Floor, n.hw.Floor)), now
	}
	if c.bound != 0 {
		limit, n.lent = min(limit, c.bound), now
	}
	return limit
}

// loaned returns an accelerator's setting with the loan's least draw.
func (n *Node) loaned(now mono.Time, slot int, s Setting) Setting {
	switch {
	case n.loan.Lends:
		s.Least = max(s.Least-n.loan.permit(now, slot), 0)
	case n.loan.narrows(now, slot) && s.Open:
		s.Least = s.Limit
	default:
		s.Least = min(max(s.Least, n.cards[slot].bound), s.Limit)
	}
	return s
}

// keepPromise returns an accelerator's span, less the narrowings that must wait for its promise to end. The ledger would
// give their room to another node, while the promise still counted from the old edge.
func (n *Node) keepPromise(c *card, span Range) Range {
	if c.bound == 0 {
		return span
	}
	span.Most = max(span.Most, c.holds.Most)
	if !n.loan.Lends {
		span.Least = min(span.Least, c.promisedFirm-n.hw.Idle)
	}
	return span
}

// promise binds the node to what it has narrowed so far, for as long as it can be sure of that.
func (n *Node) promise(now mono.Time) Promise {
	until := min(n.loan.until, n.raises)
	if !n.loan.Lends {
		until = min(n.loan.until, n.loan.ends, n.lowers)
	}
	for i := range n.cards {
		if n.cards[i].bound != 0 && !n.loan.narrows(now, i) { // its bound must run out
			until = min(until, n.promised)
		}
	}
	if until <= now {
		return Promise{}
	}
	promise := Promise{Lends: n.loan.Lends, For: until.Sub(now)}
	for i := range n.cards {
		c := &n.cards[i]
		if now >= n.promised {
			c.promisedFirm = c.firm
		}
		if bound := n.bindable(now, i); bound != 0 {
			c.bound = bound
		}
		promise.Watts += n.inside(c, c.bound)
	}
	if promise.Watts == 0 {
		return Promise{}
	}
	n.promised = max(n.promised, until)
	return promise
}

// bindable returns the bound that an accelerator is known to keep and that is worth a promise, or 0.
func (n *Node) bindable(now mono.Time, slot int) site.Watts {
	c := &n.cards[slot]
	bound := c.written.Least
	if n.loan.Lends {
		bound = c.written.Limit
	}
	if !n.loan.narrows(now, slot) || now < c.settles || n.inside(c, bound) == 0 {
		return 0
	}
	return bound
}

// inside returns how far inside its range a bound keeps an accelerator.
func (n *Node) inside(c *card, bound site.Watts) site.Watts {
	switch {
	case bound == 0:
		return 0
	case n.loan.Lends:
		return max(c.holds.Most+n.hw.Idle-n.hw.Cost(bound), 0)
	}
	return max(bound-c.promisedFirm, 0)
}

// hurry has the node ask at once if it has more to promise, and soon if it is short of watts that it has lent.
func (n *Node) hurry(now mono.Time, wasLending bool) {
	for i := range n.cards {
		c := &n.cards[i]
		bound, short := n.bindable(now, i), c.written.Limit < c.wanted
		if bound != 0 && bound != c.bound && c.settles > n.reported || short && wasLending && n.lent != now {
			n.askBy(now)
		} else if short && now.Sub(n.lent) < recallFor {
			n.askBy(n.reported.Add(recallEvery))
		}
	}
}

// InLoan reports whether the node has a promise or a permit, or has lent so lately that its watts may not be back.
func (n *Node) InLoan(now mono.Time) bool {
	return n.loan.Narrow|n.loan.Widen != 0 || now.Sub(n.lent) < recallFor
}

// Asks reports whether the node should ask its server now, ahead of its next renewal.
func (n *Node) Asks(now mono.Time) bool { return n.asks != 0 && n.asks <= now }

// Next returns when Step is next due for a loan's sake.
func (n *Node) Next(now mono.Time) mono.Time {
	next := mono.Never
	wake := func(at mono.Time) {
		if at > now {
			next = min(next, at)
		}
	}
	for _, at := range [...]mono.Time{n.loan.from, n.loan.until, n.loan.ends, n.promised, n.asks} {
		wake(at)
	}
	for i := range n.cards {
		if n.loan.narrows(now, i) {
			wake(n.cards[i].settles)
		}
	}
	return next
}

// PermitEnds returns when the accelerators must begin to go back to their Standing settings, or 0 if they have no permit.
func (n *Node) PermitEnds(now mono.Time) mono.Time {
	if n.loan.By == 0 || now >= n.loan.ends {
		return 0
	}
	return n.loan.ends
}

// Standing returns what an accelerator is to have with no loan, and with all the watts that it wants.
func (n *Node) Standing(slot int) Setting { return n.cards[slot].granted }
