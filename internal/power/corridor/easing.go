package corridor

import "splay/internal/base/site"

// A protected job's start lowers the other nodes' allocations, and its end lowers its own. If the least draws stopped counting
// at once, the corridor's bottom would fall by all of that with no order. Nothing waits for those watts, so they are eased down:
//
//   - While its server says so in every grant, and it holds the watts, a node goes on counting a least draw that its allocation no longer covers.
//   - No least draw ever rises over the allocation, so what is eased can only fall. The proposer brings it down as the ledger has room.
//
// Such a least draw rests on a lease, and an outage would end it. The status calls the corridor unproven meanwhile.

// Lapsed records that the node has no lease.
func (n *Node) Lapsed() { n.eases = false }

// eased returns up to where the accelerator's least draw counts, if it may be eased down to firm.
func (c *card) eased(firm site.Watts) site.Watts { return max(firm, min(c.firm, c.granted.Least)) }

// eased returns the same, by the node's word.
func (g *Group) eased(firm site.Watts, hw *site.Hardware) site.Watts {
	return max(firm, min(g.Holds.Least+hw.Idle, g.Least))
}
