package corridor

import "splay/internal/base/site"

// A protected job's start lowers the other nodes' allocations, and its end lowers its own. If the least draws stopped counting
// at once, the corridor's bottom would fall by all of that with no order. Nothing waits for those watts, so they are eased down:
//
//   - While its server says so in every grant, and it holds the watts, a node goes on counting a least draw that its allocation no longer covers.
//   - No least draw ever rises over the allocation, so what is eased can only fall. The proposer brings it down as the ledger has room.
//   - The node keeps as much of its old allocation as those least draws need, so they outlast an outage too. The protected job's own
//     allocation rises only once all have given that up, and so does its least draw on a node that it shares. It borrows meanwhile.
//
// Giving way for a dead node lowers the allocations too, and is eased in the same way. During a curtailment's ramp an allocation
// falls for both reasons at once. The ramp's part must be given up with each step, and the rest is eased: see [Grant.EasesUnder].

// Allotted says what the limits may add up to with no lease.
func (n *Node) Allotted(limits site.Watts) { n.allotted = limits }

// EaseUnder takes the limit that [Grant.EasesUnder] affords every accelerator.
func (n *Node) EaseUnder(limit site.Watts) { n.easesUnder = limit }

// Resting returns the least sum of limits that keeps every least draw that counts.
func (n *Node) Resting() (limits site.Watts) {
	for i := range n.cards {
		limits += max(min(n.cards[i].least, n.cards[i].firm), n.hw.Floor)
	}
	return limits
}

// crowded reports whether the allocation lacks the room for each least draw to count as far as it may.
func (n *Node) crowded(firm, easable firmLimits) bool {
	var limits site.Watts
	eased := false
	for i := range n.cards {
		c := &n.cards[i]
		own := c.eased(firm, easable)
		limits += max(min(c.granted.Least, own), n.hw.Floor)
		eased = eased || own > firm.of(c.use.Protected)
	}
	return eased && limits > n.allotted
}

// easable returns up to where least draws may be eased. spares says that the node holds the watts for all of them.
func (n *Node) easable(spares bool) firmLimits {
	if n.eases && spares {
		return firmLimits{n.hw.Peak, n.hw.Peak}
	}
	return n.divideFirm(n.easesUnder)
}

// eased returns up to where the accelerator's least draw counts, if what it has up to easable may be eased down to firm.
func (c *card) eased(firm, easable firmLimits) site.Watts {
	return max(firm.of(c.use.Protected), min(c.firm, c.granted.Least, easable.of(c.use.Protected)))
}

// eased returns the same, by the node's word.
func (g *Group) eased(firm site.Watts, hw *site.Hardware) site.Watts {
	return max(firm, min(g.Holds.Least+hw.Idle, g.Least))
}
