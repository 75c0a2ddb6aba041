package state

// Rebases reports whether an enrolment is the node's own, and would be taken as it is but for stating another base.
func (n *Node) Rebases(spec *NodeSpec) bool {
	sameBase := spec.Hardware
	sameBase.Base = n.Hardware.Base
	return spec.Hardware.Base != n.Hardware.Base && n.Hardware.SameFloor(&sameBase) &&
		spec.Proof == n.Proof && spec.Feeder == n.Feeder && spec.Mode == n.Mode && !n.Revoked && !n.Absent
}

// rebase gives an enrolled node the base that it now states. It keeps its id and its tasks. A lower floor is
// released at once. A higher one is reserved as a new node's is, and the node may draw it once its ticket is covered.
func (s *State) rebase(spec *NodeSpec) *Refusal {
	known := s.NodeByName(spec.Name)
	if known == nil || !known.Rebases(spec) {
		return nil
	}
	if refusal := s.unwired(spec); refusal != nil {
		return refusal
	}
	next := *known
	next.Hardware = spec.Hardware
	if err := s.reserveAnew(known, &next); err != nil {
		return refuse(NeverFits, "node %q cannot have a base of %v: %v", spec.Name, spec.Hardware.Base, err)
	}
	s.putNode(known, &next)
	return nil
}
