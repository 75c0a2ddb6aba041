package state

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
)

// Extent counts the nodes that have one floor, and whose accelerators' limits have one range together.
type Extent struct {
	Floor, Span site.Watts
	Nodes       int
}

// Extents returns those of all the nodes, which are few. The caller must not change them.
func (s *State) Extents() []Extent { return s.extents }

// countExtent enters a node in s.extents, or with sign -1 takes it out.
func (s *State) countExtent(node *Node, sign int) {
	hw := &node.Hardware
	extent := Extent{Floor: hw.NodeFloor(), Span: site.Watts(hw.Accelerators) * (hw.Peak - hw.Floor)}
	i, found := slices.BinarySearchFunc(s.extents, extent, func(a, b Extent) int {
		return cmp.Or(cmp.Compare(a.Floor, b.Floor), cmp.Compare(a.Span, b.Span))
	})
	if !found {
		s.extents = slices.Insert(s.extents, i, extent)
	}
	s.extents[i].Nodes += sign
	if s.extents[i].Nodes == 0 {
		s.extents = slices.Delete(s.extents, i, i+1)
	}
}
