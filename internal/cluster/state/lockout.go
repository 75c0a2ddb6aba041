package state

import (
	"slices"

	"splay/internal/base/site"
)

// A machine that is only switched off may be started at any time, so it keeps its floor. One that an
// operator has locked out cannot, so nothing is reserved for it, and it gets its floor back before it may be started.

// Unlock reserves the floor of a node that was locked out. The machine may be started once it is [State.Covered].
type Unlock struct {
	Node site.NodeID `cbor:"1,keyasint"`
}

// lockOut declares a node off, and releases its floor.
func (s *State) lockOut(id site.NodeID) Result {
	result := s.declareOff(id)
	if result.Refusal != nil {
		return result
	}
	return s.setLockedOut(id, true)
}

func (s *State) setLockedOut(id site.NodeID, locked bool) Result {
	node := s.Node(id)
	if node == nil {
		return noNode(id)
	}
	if node.LockedOut == locked {
		return Result{Node: id, Duplicate: true}
	}
	next := *node
	next.LockedOut = locked
	if err := s.reserveAnew(node, &next); err != nil {
		return refused(NeverFits, "node %q must stay off, since the caps have no room for its floor: %v", node.Name, err)
	}
	if !locked && node.Off {
		s.deferFloor(&next)
	}
	s.putNode(node, &next)
	return Result{Node: id}
}

// unlockHeard reserves the floors of the locked-out nodes that a command shows to be running after all. They draw those
// whether or not the caps have room. A node that has not reported since a restore is only not known to be off, and is never forced in.
func (s *State) unlockHeard() {
	for _, changed := range slices.Clip(s.changes.Nodes) {
		if !changed.LockedOut || changed.Off || changed.Removed {
			continue
		}
		s.setLockedOut(changed.ID, false)
		node := s.Node(changed.ID)
		if node == nil || !node.LockedOut || node.Unreported {
			continue
		}
		next := *node
		next.LockedOut = false
		next.Ticket = s.head.Book.ForceEnrol(node.Feeder, next.Reserved())
		s.putNode(node, &next)
	}
}
