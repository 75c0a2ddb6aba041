package state

import (
	"slices"

	"splay/internal/base/site"
)

// Lent reports whether the node is in the shadow only to be calibrated.
func (n *NodeSpec) Lent() bool { return n.LentFrom.Accelerators > 0 }

// withLentBack returns a copy of the state whose sums count every lent node as it usually is. Nothing else in it has changed.
func (s *State) withLentBack() *State {
	back := *s
	back.kinds, back.lots, back.feeders = slices.Clone(s.kinds), slices.Clone(s.lots), slices.Clone(s.feeders)
	count := func(node *Node, sign int) {
		back.countKind(node, sign)
		back.countLot(node, sign)
		back.addNode(&back.total, node, sign)
		back.addNode(&back.feeders[node.Feeder], node, sign)
	}
	for node := range s.Nodes(0) {
		if node.Lent() {
			usual := *node
			usual.Mode, usual.Hardware, usual.LentFrom = site.Schedule, node.LentFrom, site.Hardware{}
			count(node, -1)
			count(&usual, +1)
		}
	}
	return &back
}
