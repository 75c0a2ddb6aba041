package state

import "splay/internal/base/site"

// A node that was enrolled after a backup is unknown to a cluster that is restored from it, and still draws its
// floor. So it is listed on its own word, under a new id that its credential does not fit. It gets neither leases
// nor jobs until it enrols again, but its floor is reserved, and it is unsettled like the backup's own nodes.

const forgottenReason = "restore: the backup does not list it, so it has only its floor; delete its node.json and restart its agent with a new enrol token"

// Former is the credential that a node had in a cluster before this one.
type Former struct {
	Node site.NodeID `cbor:"1,keyasint"`
	Era  uint64      `cbor:"2,keyasint,omitempty"`
}

// Forgotten reports whether the node is listed only by its former credential.
func (n *Node) Forgotten() bool { return n.Former != Former{} }

// Caller returns the record of the node that has this name and credential, or nil.
func (s *State) Caller(name string, who Former) *Node {
	node := s.NodeByName(name)
	if node == nil || node.Former != who && (node.ID != who.Node || !node.HasEra(who.Era)) {
		return nil
	}
	return node
}

// listFormer lists a node that the restore has forgotten.
func (s *State) listFormer(at site.Time, spec *NodeSpec, who Former) Result {
	if node := s.Caller(spec.Name, who); node != nil {
		return Result{Node: node.ID, Duplicate: true}
	}
	if known := s.NodeByName(spec.Name); known != nil && !known.Absent {
		return refused(Conflict, "another node is listed as %q", spec.Name)
	}
	var margin site.Watts
	if spec.OutOfService != 0 { // those may be stuck at any limit, and no lease charges for them
		margin = spec.Hardware.NodePeak() - spec.Hardware.NodeFloor()
	}
	result := s.enrolNew(at, spec, margin)
	if result.Refusal != nil && margin > 0 {
		return refused(result.Refusal.Code, "it has accelerators out of service, so it counts at its peak: %s", result.Refusal.Reason)
	}
	if node := s.Node(result.Node); node != nil {
		next := *node
		next.Former, next.Unsettled, next.Reason = who, true, forgottenReason
		s.putNode(node, &next)
	}
	return result
}

// settleDisowned takes the word of a forgotten or revoked node that it runs no task.
func (s *State) settleDisowned(name string, who Former) Result {
	node := s.Caller(name, who)
	if node == nil || !node.Forgotten() && !node.Revoked {
		return refused(NotFound, "no forgotten or revoked node is listed as %q", name)
	}
	s.markSettled(node)
	return Result{Node: node.ID}
}
