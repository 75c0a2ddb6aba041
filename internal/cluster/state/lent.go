package state

import (
	"slices"

	"splay/internal/base/site"
)

// Lent reports whether the node is in the shadow only to be calibrated.
func (n *NodeSpec) Lent() bool { return n.LentFrom.Accelerators > 0 }

// passing reports whether more than the node's usual floor is reserved for a while. A job waits for such watts, and is never refused for them.
func (n *Node) passing() bool { return n.Lent() || n.Margin > 0 }

// withUsualFloors returns a copy of the state whose sums count every node as it usually is. Nothing else in it has changed.
func (s *State) withUsualFloors() *State {
	back := *s
	back.kinds, back.lots, back.feeders = slices.Clone(s.kinds), slices.Clone(s.lots), slices.Clone(s.feeders)
	count := func(node *Node, sign int) {
		back.countKind(node, sign)
		back.countLot(node, sign)
		back.addNode(&back.total, node, sign)
		back.addNode(&back.feeders[node.Feeder], node, sign)
	}
	for node := range s.Nodes(0) {
		if node.passing() {
			usual := *node
			if usual.Margin = 0; node.Lent() {
				usual.Mode, usual.Hardware, usual.LentFrom = site.Schedule, node.LentFrom, site.Hardware{}
			}
			count(node, -1)
			count(&usual, +1)
		}
	}
	return &back
}
