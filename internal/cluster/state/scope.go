package state

import (
	"cmp"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
)

// Beneath sums up the nodes that a curtailment bounds.
type Beneath struct {
	// Floors is the most that they draw with every limit at its floor, failed accelerators included. Span is what their peaks add.
	Floors, Span site.Watts
	// Protected is the part of Span that protected jobs have.
	Protected site.Watts
	// LatestProtected is the highest Since of their tasks.
	LatestProtected uint64
	// Idle is the part of Floors that is not drawn, as long as the accelerators with no job burn nothing.
	Idle site.Watts
	// Top is the most that their peaks and the standing caps let them be granted, and Rated is the rating of that.
	Top   site.Watts
	Rated site.Surge
	// Surging is the most that the caps in force and their ratings let them draw.
	Surging site.Watts
}

// IsBeneath reports whether a curtailment of some scope bounds a node.
func (s *State) IsBeneath(node *Node, scope curtail.Scope) bool {
	return !scope.OnFeeder || node.Feeder == scope.Feeder
}

// CheckScope refuses a scope that the site does not have.
func (s *State) CheckScope(scope curtail.Scope) *Refusal {
	switch {
	case scope.OnFeeder && (int(scope.Feeder) >= len(s.feeders) || s.feeders[scope.Feeder].Nodes == 0):
		return refuse(NotFound, "feeder %d has no nodes", scope.Feeder)
	case scope.Limit != "":
		return refuse(NotFound, "the wiring has no limit named %q", scope.Limit)
	}
	return nil
}

// Beneath visits every node.
func (s *State) Beneath(scope curtail.Scope) (b Beneath) {
	var peaks site.Watts
	for node := range s.Nodes(0) {
		if !s.IsBeneath(node, scope) {
			continue
		}
		peak := max(node.Hardware.NodePeak(), node.Reserved())
		peaks += peak
		b.Floors += node.Reserved() + node.FailedWatts()
		b.Span += peak - node.Reserved()
		b.Protected += node.ProtectedWatts()
		b.Idle += node.Undrawn(node.Free())
		for i := range node.Assignment.Tasks {
			if task := &node.Assignment.Tasks[i]; task.Protected {
				b.LatestProtected = max(b.LatestProtected, task.Since)
			}
		}
	}
	book := &s.head.Book
	_, b.Surging = book.Beneath(scope)
	b.Top, b.Rated = min(peaks, book.Ordered()), book.Standing().Rated
	if scope.OnFeeder && int(scope.Feeder) < len(book.Feeders) {
		b.Top = min(b.Top, cmp.Or(book.Feeders[scope.Feeder].Ordered(), NoCap))
	}
	return b
}

// Undrawn returns how far under their floors some of the node's accelerators are sure to stay while they have no job and no ballast.
func (n *Node) Undrawn(slots site.Slots) site.Watts {
	h := &n.Hardware
	if n.Mode == site.Shadow || n.Margin > 0 || n.Foreign > 0 || n.Absent || n.Revoked { // anything may be running there
		return 0
	}
	return site.Watts((slots &^ n.OutOfService).Count()) * max(h.Cost(h.Floor)-h.Cost(h.Idle), 0)
}
