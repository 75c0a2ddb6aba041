package state

import (
	"iter"
	"slices"

	"splay/internal/base/site"
)

// seating joins the enrolled nodes to their racks by id. The wiring lists names, and on a large site a lookup
// by name misses the processor's cache several times, which was half of every pass over the nodes or the racks.
//
// Invariant: it gives what the names would. A node's name never changes, and its id is never used again.
type seating struct {
	// racks is by node. It has one more than the node's rack, or 0 if that is not listed.
	racks []int32
	// nodes is by element of the tree, in the order of [wired.names]. A name that has not enrolled has the id 0.
	nodes [][]site.NodeID
	// shared says that a clone has the same slices, so that they are copied before a change.
	shared bool
}

// seatAll follows a change of the wiring.
func (s *State) seatAll() {
	s.seating = seating{nodes: make([][]site.NodeID, len(s.wired.names))}
	for rack, names := range s.wired.names {
		s.seating.nodes[rack] = make([]site.NodeID, len(names))
		for i, name := range names {
			if id, enrolled := s.names.Get(name); enrolled {
				s.seating.nodes[rack][i] = id
				s.seating.enter(id, rack)
			}
		}
	}
}

// share comes before a clone is made. It does not write to a clone, which others may be reading.
func (t *seating) share() {
	if !t.shared {
		t.shared = true
	}
}

func (t *seating) enter(id site.NodeID, rack int) {
	t.racks = append(t.racks, make([]int32, max(int(id)+1-len(t.racks), 0))...)
	t.racks[id] = int32(rack) + 1
}

// seat enters a new node, or frees the place of a removed one. That keeps its rack, for the rest of the command's changes.
func (s *State) seat(node *Node) {
	rack, listed := s.wired.element(node.Name)
	if !listed {
		return
	}
	t := &s.seating
	if t.shared {
		t.racks, t.nodes, t.shared = slices.Clone(t.racks), slices.Clone(t.nodes), false
	}
	t.nodes[rack] = slices.Clone(t.nodes[rack])
	place := &t.nodes[rack][slices.Index(s.wired.names[rack], node.Name)]
	*place = node.ID
	if node.Removed {
		*place = 0
	}
	t.enter(node.ID, rack)
}

// RackIndex returns the place of a node's rack in the [State.Tree], and whether the wiring lists the node.
func (s *State) RackIndex(node *Node) (rack int, listed bool) {
	if racks := s.seating.racks; int(node.ID) < len(racks) && racks[node.ID] != 0 {
		return int(racks[node.ID]) - 1, true
	}
	return s.wired.element(node.Name) // it is not listed, or has yet to be stored
}

// Lists reports whether the wiring lists a node.
func (s *State) Lists(node *Node) bool {
	_, listed := s.RackIndex(node)
	return listed
}

// RackNumber returns the place of a node's rack in the [State.Tree], or 0 if it is not listed.
func (s *State) RackNumber(node *Node) int {
	rack, _ := s.RackIndex(node)
	return rack
}

// IDsOfRack yields the ids of the enrolled nodes of an element of the [State.Tree].
func (s *State) IDsOfRack(rack int) iter.Seq[site.NodeID] {
	return func(yield func(site.NodeID) bool) {
		for _, id := range s.seating.nodes[rack] {
			if id != 0 && !yield(id) {
				return
			}
		}
	}
}

// NodesOfRack yields the enrolled nodes of an element of the [State.Tree].
func (s *State) NodesOfRack(rack int) iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		for id := range s.IDsOfRack(rack) {
			if !yield(s.Node(id)) {
				return
			}
		}
	}
}
