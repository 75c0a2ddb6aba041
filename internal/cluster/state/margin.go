package state

import "splay/internal/base/site"

// Since a backup, any of its nodes may have gone into the shadow or been given its limits back, and the second
// leaves no agent to say so. So a node that has not reported by the time that the caps are confirmed has its
// peak reserved, until it does report or is removed. A revoked node never does.

// Reserved returns what the caps keep for the node whatever it is granted.
func (n *Node) Reserved() site.Watts { return n.Hardware.NodeFloor() + n.Margin }

// reserveMargins reserves the peak of every node that has not reported. After a refusal nothing has changed.
func (s *State) reserveMargins() *Refusal {
	var nodes []*Node
	var total site.Watts
	for node := range s.Nodes(0) {
		if node.Unreported && node.Reserved() < node.Hardware.NodePeak() {
			next := *node
			next.Margin = node.Hardware.NodePeak() - node.Hardware.NodeFloor()
			nodes, total = append(nodes, &next), total+next.Margin
		}
	}
	before := s.head.Book.Clone()
	for _, next := range nodes {
		if err := s.reserveAnew(s.Node(next.ID), next); err != nil {
			s.head.Book = *before
			return refuse(Conflict, "the caps have no room for the peaks of the nodes that have not reported since the restore, which are %v above their floors; "+
				"there are %d, such as %q; start their agents, remove those that are powered off, or use --force if none has left splay's limits",
				total, len(nodes), next.Name)
		}
	}
	for _, next := range nodes {
		s.putNode(s.Node(next.ID), next)
	}
	return nil
}
