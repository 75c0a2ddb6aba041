package state

import (
	"cmp"
	"slices"
)

// Tier is a level of the network, at which the wiring groups the nodes into domains.
type Tier uint8

// The tiers.
const (
	NoTier Tier = iota
	NVLink
	Leaf
)

func (t Tier) String() string { return [...]string{"site", "NVLink domain", "leaf"}[t] }

// Position names a node's domain at each tier, or has "" where the wiring names none.
type Position [Leaf + 1]string

// Position returns where the wiring puts a node.
func (s *State) Position(node *Node) Position {
	index, listed := s.RackIndex(node)
	if !listed {
		return Position{}
	}
	rack := &s.wired.racks[index]
	return Position{NVLink: rack.NVLink, Leaf: rack.Leaf}
}

// SegmentOf returns how many consecutive ranks must share a domain, if the job is Within some tier.
func (d Demand) SegmentOf(nodes int) int { return cmp.Or(d.Segment, nodes) }

func (s *Spec) checkTopology() *Refusal {
	switch {
	case s.Within > Leaf:
		return refuse(Invalid, "within: %d is none that this release knows", uint8(s.Within))
	case s.Within == NoTier && s.Segment != 0:
		return refuse(Invalid, "segment: needs within")
	case s.Within != NoTier && s.Shape != Even:
		return refuse(Invalid, "within and segment: a job that may be split takes any nodes")
	case s.Segment < 0 || s.Segment > MaxNodes:
		return refuse(Invalid, "segment: %d is not between 1 and %d nodes", s.Segment, MaxNodes)
	case s.Segment == 0:
		return nil
	case s.Nodes%s.Segment != 0:
		return refuse(Invalid, "segment: the job's %d nodes are no whole number of segments of %d", s.Nodes, s.Segment)
	case s.Accelerators%cmp.Or(s.Nodes, s.Segment) != 0:
		return refuse(Invalid, "segment: it counts nodes, and %d nodes cannot share %d accelerators equally", cmp.Or(s.Nodes, s.Segment), s.Accelerators)
	}
	return nil
}

// inSegments reports whether each segment of a job's ranks lies in one domain.
func (s *State) inSegments(pieces []Piece, d Demand) bool {
	if d.Within == NoTier {
		return true
	}
	domain := func(piece Piece) string { return s.Position(s.Node(piece.Node))[d.Within] }
	size := d.SegmentOf(len(pieces))
	for segment := range slices.Chunk(pieces, size) {
		name := domain(segment[0])
		if name == "" || len(segment) < size || slices.ContainsFunc(segment, func(piece Piece) bool { return domain(piece) != name }) {
			return false
		}
	}
	return true
}
