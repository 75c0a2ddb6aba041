package state

import "splay/internal/base/site"

// A cluster that 36032d4 or earlier founded has no era, so its nodes' credentials are those of any other such cluster
// with the same key. Each node therefore trades its credential for one of its [site.OwnEra]. Both count until it has
// enrolled with the new one, and both count again after a restore of a backup from before then.

// NextEra returns the era that the node has yet to take, or 0.
func (n *Node) NextEra() uint64 {
	if n.Era != 0 || n.Proof == "" {
		return 0
	}
	return site.OwnEra(n.Proof)
}

// HasEra reports whether a credential with the node's id and this era is the node's.
func (n *Node) HasEra(era uint64) bool { return era == n.Era || era != 0 && era == n.NextEra() }

func (s *State) takeEra(name string) {
	if node := s.NodeByName(name); node != nil && node.NextEra() != 0 {
		next := *node
		next.Era = node.NextEra()
		s.putNode(node, &next)
	}
}
