package corridor

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A node dates its past in this many steps.
const nodeSteps = 32

// Node is one node's side of the corridor.
type Node struct {
	hw     *site.Hardware
	cards  []card
	ticket uint64
	firm   site.Watts
	eases  bool       // as in the latest Grant
	widest site.Watts // as in Report
	// allotted is as in [Node.Allotted], and easesUnder as in [Node.EaseUnder].
	allotted, easesUnder site.Watts

	descent    Descent // the latest that was granted
	descending descending

	past   history
	memory time.Duration
	// known is since when every accelerator has had an order that holds, or Never.
	known mono.Time
	// told is as in Report.Past, and strayed is when the node last left its range without an order.
	told    *Range
	strayed mono.Time
	strays  bool // it has done so since the last Step
	// recalls says that its latest grant was not from an open ledger, so that a keeper may be about to need its past.
	recalls bool
}

// card is what a node knows of one accelerator.
type card struct {
	granted Setting
	fresh   bool
	use     Use
	firm    site.Watts // up to where its least draw counts, as of the last Step
	// written is granted, under the ceiling that the node's watts allow.
	written Setting
	// widened is how far a store's allowance takes the least draw under written, and the limit over it.
	widened Range
	// least is the least draw that is written, or that the last agent's guard has kept.
	least site.Watts
	// probe, unless it is 0, is as in [Node.Probe], and unprobed is the limit without it.
	probe, unprobed site.Watts
	// settles is when written is sure to have acted, or Never while the guard has yet to write it.
	settles mono.Time
	holds   Range
	// ready says that a setting has acted since it opened. Before that it may still have a higher limit, which counted for nothing while it was closed.
	ready bool
}

// NewNode returns a node whose accelerators have had no order.
func NewNode(hw *site.Hardware) *Node {
	n := &Node{hw: hw, cards: make([]card, hw.Accelerators), known: mono.Never}
	for i := range n.cards {
		n.cards[i] = card{fresh: true, settles: mono.Never, holds: anything(hw)}
	}
	return n
}

// Has says what feedback has given the accelerators, until their first orders. firm is as in Report.
func (n *Node) Has(limits, leasts []site.Watts, firm site.Watts) {
	n.firm = firm
	for i := range n.cards {
		if c := &n.cards[i]; c.fresh {
			c.granted.Limit, c.granted.Least = limits[i], leasts[i]
		}
	}
}

// Ordered reports whether every accelerator has had an order.
func (n *Node) Ordered() bool {
	return !slices.ContainsFunc(n.cards, func(c card) bool { return c.fresh })
}

// Take takes a grant from the node's present server, within the lease that came with it. Step must follow before the next Report.
func (n *Node) Take(now mono.Time, grant *Grant) {
	if grant.Memory > n.memory { // a longer window reaches back to ranges that are forgotten
		n.known = max(n.known, now.Add(-n.memory))
	}
	n.memory, n.widest = grant.Memory, cmp.Or(grant.Widest, n.widest)
	n.eases = grant.Eases
	n.descending = descending{}
	if grant.Descent != nil {
		n.descent = *grant.Descent
	}
	n.recalls = grant.Past == nil
	if grant.Past != nil {
		n.told = new(*grant.Past)
	}
	if grant.Ticket == 0 || grant.Ticket == n.ticket {
		return
	}
	n.ticket = grant.Ticket
	for _, order := range grant.Orders {
		for slot := range order.Slots.All {
			if slot < len(n.cards) {
				c := &n.cards[slot]
				c.granted, c.fresh, c.ready = order.Setting, false, c.ready && order.Open
			}
		}
	}
}

// Kept takes the least draws that the guard has kept in place of an order that reached it too late.
func (n *Node) Kept(leasts []site.Watts) {
	for i := range min(len(leasts), len(n.cards)) {
		granted := &n.cards[i].granted
		granted.Least, granted.Limit = leasts[i], max(granted.Limit, leasts[i])
	}
}

// Forgo gives up what was granted and has not been written. A node that an outage cap holds down would otherwise take it back in one step.
func (n *Node) Forgo() {
	for i := range n.cards {
		if c := &n.cards[i]; c.written.Limit != 0 {
			c.granted.Limit = min(c.granted.Limit, c.written.Limit)
			c.granted.Least = min(c.granted.Least, c.granted.Limit)
		}
	}
}

// Forgotten records that the node had a past in the corridor under an earlier agent. It may have been anywhere.
func (n *Node) Forgotten(now mono.Time) {
	n.past.note(now, anything(n.hw).times(len(n.cards)), n.memory/nodeSteps, n.memory)
}

// Open reports whether a job may start on some accelerators: they are open, and ready.
func (n *Node) Open(slots site.Slots) bool {
	for slot := range slots.All {
		if slot >= len(n.cards) || !n.cards[slot].granted.Open || !n.cards[slot].ready {
			return false
		}
	}
	return true
}

// Use says what an accelerator is for, and whether work may be running on it. One on which it may is open,
// with an order or without. One that no job has or waits for closes.
func (n *Node) Use(slot int, use Use, running bool) {
	c := &n.cards[slot]
	if running && !c.granted.Open {
		n.strays = true
	}
	c.use, c.granted.Open = use, running || c.granted.Open && use.Job != 0
	c.ready = c.ready && c.granted.Open
}

// Probe has the next Step lower an accelerator's limit toward some watts, to see that it obeys. The limit goes no lower
// than the least draw, and may come back at any time, so the accelerator's range stays as it is and no order is needed.
func (n *Node) Probe(slot int, limit site.Watts) { n.cards[slot].probe = limit }

// Unprobed returns the limit that an accelerator would have had at the last Step with no probe.
func (n *Node) Unprobed(slot int) site.Watts { return n.cards[slot].unprobed }

// Setting returns what an accelerator is to have, as of the last Step.
func (n *Node) Setting(slot int) Setting { return n.cards[slot].written }

// Standing returns what an accelerator is to have with all the watts that it wants.
func (n *Node) Standing(slot int) Setting { return n.cards[slot].granted }

// AppendStanding appends the standing limits, lowered as [Node.Step] would lower them so that they add up to no more than limits.
func (n *Node) AppendStanding(standing []site.Watts, limits site.Watts) []site.Watts {
	ceiling, spares := n.ceiling(limits)
	for i := range n.cards {
		standing = append(standing, n.cards[i].under(ceiling, spares, n.hw))
	}
	return standing
}

// Step works out the settings and what they are sure of. The limits may add up to limits, and firm is as in Report.
// The lost accelerators may be drawing anything. Step reports whether the guard needs a new order.
func (n *Node) Step(now mono.Time, limits, firm site.Watts, lost site.Slots) (changed bool) {
	if !n.Ordered() {
		return false
	}
	if n.known != mono.Never {
		n.past.note(now, n.holds(), n.memory/nodeSteps, n.memory)
	}
	n.descend(now)
	ceiling, spares := n.ceiling(limits)
	settled := true
	if n.strays || lost != 0 || !spares {
		n.strayed = now
	}
	n.firm, n.strays = firm, false
	divided := n.divideFirm(firm)
	easable := n.easable(spares)
	crowded := n.crowded(divided, easable)
	for i := range n.cards {
		c := &n.cards[i]
		own := c.eased(divided, easable)
		if crowded {
			own = min(own, max(min(c.least, c.firm), n.hw.Floor))
		}
		if own < min(c.firm, c.least) {
			n.strayed = now
		}
		c.firm = own
		next := c.granted
		next.Limit = c.under(ceiling, spares, n.hw)
		next.Least = min(next.Least, next.Limit, c.granted.Limit)
		if crowded {
			next.Least = min(next.Least, own)
		}
		written := next
		c.unprobed = next.Limit
		if c.probe != 0 {
			written.Limit = min(written.Limit, max(c.probe, written.Least))
			c.probe = 0
		}
		if written.Limit != c.written.Limit || written.Least != c.written.Least {
			c.settles, changed = mono.Never, true
		}
		c.written, c.least = written, next.Least

		// The limit may rise to the granted one at any time, as watts come.
		span := Range{next.span(own, n.hw).Least, c.granted.span(own, n.hw).Most}
		switch {
		case lost&(1<<i) != 0:
			c.holds, c.settles = anything(n.hw), mono.Never
		case now >= c.settles:
			c.holds = span
		default:
			c.holds, settled = c.holds.hull(span), false
		}
		c.ready = c.granted.Open && (c.ready || now >= c.settles || lost&(1<<i) != 0) // one that is lost counts for anything already
	}
	if settled {
		n.known = min(n.known, now)
	}
	return changed
}

// ceiling returns the highest ceiling on the granted limits under which they add up to no more than limits. It spares
// the least draws that are in force, if there are watts for those, so a raise that waits for watts takes none from them.
func (n *Node) ceiling(limits site.Watts) (ceiling site.Watts, spares bool) {
	fits := func(ceiling site.Watts) bool {
		var sum site.Watts
		for i := range n.cards {
			sum += n.cards[i].under(ceiling, spares, n.hw)
		}
		return sum <= limits
	}
	lowest := n.hw.Floor - (n.hw.Peak - n.hw.Floor)
	spares = true
	spares = fits(lowest)
	return highest(lowest, n.hw.Peak, fits), spares
}

// under returns the accelerator's limit under a ceiling, which may spare its least draw.
// A protected one is lowered only by a ceiling that is under the floor.
func (c *card) under(ceiling site.Watts, spares bool, hw *site.Hardware) site.Watts {
	if c.use.Protected {
		ceiling += hw.Peak - hw.Floor
	}
	ceiling = max(ceiling, hw.Floor)
	if spares {
		ceiling = max(ceiling, min(c.granted.Least, c.least))
	}
	return min(c.granted.Limit, ceiling)
}

// Written takes the guard's word that it has the latest settings, and has written all but those of some accelerators.
func (n *Node) Written(now mono.Time, unwritten site.Slots) {
	for i := range n.cards {
		if c := &n.cards[i]; unwritten&(1<<i) == 0 {
			c.settles = min(c.settles, now.Add(n.hw.Actuation+n.hw.Actuation/200))
		}
	}
}

func (n *Node) holds() (sum Range) {
	for i := range n.cards {
		sum = sum.plus(n.cards[i].holds)
	}
	return sum
}

// Report returns what the node tells its server.
func (n *Node) Report(now mono.Time) *Report {
	report := &Report{Ticket: n.ticket, Firm: n.firm, Widest: n.widest, Was: n.past.hull(n.holds(), now.Add(-n.memory))}
	report.Allotted = n.Resting() <= n.allotted
	if n.recalls {
		report.Earlier = n.earlier(now)
	}
	if n.known != mono.Never {
		report.Covers = min(now.Sub(n.known)+1, n.memory)
	}
	if report.Covers == n.memory && now.Sub(n.strayed) > n.memory && !n.strays {
		report.Past = n.told
	}
	for i := range n.cards {
		c := &n.cards[i]
		group := Group{Setting: c.granted, Holds: c.holds, Fresh: c.fresh, Use: c.use}
		at := slices.IndexFunc(report.Groups, func(other Group) bool {
			other.Slots = 0
			return other == group
		})
		if at < 0 {
			at, report.Groups = len(report.Groups), append(report.Groups, group)
		}
		report.Groups[at].Slots |= 1 << i
	}
	return report
}

// highest returns the highest number from low to high that fits, or low if none does. Whatever is lower than one that fits must fit.
func highest[T ~int | ~int64](low, high T, fits func(T) bool) T {
	for try := high; low < high; try = (low + high + 1) / 2 {
		if fits(try) {
			low = try
		} else {
			high = try - 1
		}
	}
	return low
}
