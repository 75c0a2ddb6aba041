package corridor

import (
	"time"

	"splay/internal/base/site"
)

// A guard keeps its node in the corridor while there is no agent. The next agent goes on from the guard's settings as if a keeper had
// ordered them, since no keeper may answer for a long time, and one that does has the node in its ledger where it was.
// It also reports the range that the guard has kept. If it counted from idle to peak, the ledger would bound none of its first moves.

// Inheritance is what the guard of a node's last agent has kept. Each slice has an entry for every accelerator.
type Inheritance struct {
	Limits, Leasts []site.Watts
	// Highest are the limits that the guard may yet rise to, until it has another order.
	Highest []site.Watts
	// Window, Spare and Widths are as [Node.Fade] returned them to the last agent.
	Window time.Duration
	Spare  site.Watts
	Widths []site.Watts
}

// Inherit has a new Node go on from what its guard has kept.
func (n *Node) Inherit(from *Inheritance) {
	if from.Window != 0 {
		n.descent = Descent{from.Window, part(1/fadeUse, from.Spare)}
	}
	for i := range n.cards {
		c, least := &n.cards[i], from.Leasts[i]
		c.granted = Setting{Limit: from.Limits[i], Least: least}
		c.least = least
		c.firm = least
		c.fresh = false
		// An accelerator of no width was closed, or draws its least draw as if it were.
		c.holds = Setting{Limit: from.Highest[i], Least: least, Open: from.Widths[i] > 0}.span(least, n.hw)
	}
}
