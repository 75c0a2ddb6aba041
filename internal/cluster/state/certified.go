package state

// CertifyEra is for a cluster's first state, once its era has begun. No controller
// of an earlier release can serve it, so from now on each node's certificate names its era.
func (s *State) CertifyEra() {
	if s.version >= V2 && s.head.CertifiedFrom == 0 {
		s.head.CertifiedFrom = s.head.Era
	}
}

// CertifiedEra returns the era that a node's certificate is sure to name, or 0.
// A node that an earlier release enrolled says so itself, once its agent has been upgraded.
func (s *State) CertifiedEra(node *Node) uint64 {
	if !node.Certified && (s.head.CertifiedFrom == 0 || node.Era < s.head.CertifiedFrom) {
		return 0
	}
	return node.Era
}
