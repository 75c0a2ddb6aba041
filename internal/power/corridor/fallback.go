package corridor

import "splay/internal/base/site"

// FallbackNeed returns the least sum of limits with which a guard that falls back keeps the node in its range.
// A guard lowers all limits under one ceiling, and that must spare the highest least draw that counts.
func (n *Node) FallbackNeed() (limits site.Watts) {
	ceiling := n.hw.Floor
	for i := range n.cards {
		c := &n.cards[i]
		ceiling = max(ceiling, min(c.least, c.firm))
	}
	for i := range n.cards {
		limits += min(n.cards[i].written.Limit, ceiling)
	}
	return limits
}
