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
	// Surging is the most that the caps in force and their ratings let them draw. No cap can bring that under Least.
	Surging, Least site.Watts
}

// IsBeneath reports whether a curtailment of some scope bounds a node.
func (s *State) IsBeneath(node *Node, scope curtail.Scope) bool { return s.Borne(node, scope, 1) > 0 }

// Borne returns how much of some watts that a node draws counts under a scope. A node with two cords puts only a part on each.
func (s *State) Borne(node *Node, scope curtail.Scope, watts site.Watts) site.Watts {
	if scope.Limit == "" {
		if scope.OnFeeder && node.Feeder != scope.Feeder {
			return 0
		}
		return watts
	}
	for _, at := range s.PoolsOf(node) {
		if pool := &s.wired.Pools[at]; s.wired.Elements[pool.Limit].Name == scope.Limit {
			return s.wired.Borne(pool, watts)
		}
	}
	return 0
}

// Above returns the named limits that a node's load can reach, by their places in the [State.Tree]. The caller must not change them.
func (s *State) Above(node *Node) []int {
	if rack, listed := s.wired.element(node.Name); listed && s.wired.limited {
		return s.wired.Above(rack)
	}
	return nil
}

// CheckScope refuses a scope that the site does not have.
func (s *State) CheckScope(scope curtail.Scope) *Refusal {
	switch _, named := s.Limit(scope.Limit); {
	case scope.OnFeeder && (int(scope.Feeder) >= len(s.feeders) || s.feeders[scope.Feeder].Nodes == 0):
		return refuse(NotFound, "feeder %d has no nodes", scope.Feeder)
	case scope.Limit != "" && !named:
		return refuse(NotFound, "the wiring has no limit %.64q with a hard figure", scope.Limit)
	}
	return nil
}

// Beneath visits every node.
func (s *State) Beneath(scope curtail.Scope) (b Beneath) {
	for node := range s.Nodes(0) {
		if !s.IsBeneath(node, scope) {
			continue
		}
		b.Floors += s.Borne(node, scope, node.Exposure().Always())
		b.Span += s.Borne(node, scope, max(node.Hardware.NodePeak()-node.Reserved(), 0))
		b.Protected += s.Borne(node, scope, node.ProtectedWatts())
		b.Idle += s.Borne(node, scope, node.Exposure().Undrawn)
		for i := range node.Assignment.Tasks {
			if task := &node.Assignment.Tasks[i]; task.Protected {
				b.LatestProtected = max(b.LatestProtected, task.Since)
			}
		}
	}
	book := &s.head.Book
	b.Top, b.Rated, b.Least = book.Ordered(), book.Standing().Rated, b.Floors
	_, b.Surging = book.Beneath(scope)
	if scope.OnFeeder && int(scope.Feeder) < len(book.Feeders) {
		b.Top = min(b.Top, cmp.Or(book.Feeders[scope.Feeder].Ordered(), NoCap))
	}
	b.Top = min(b.Top, b.Floors+b.Span)
	if scope.Limit != "" {
		s.beneathLimit(scope.Limit, &b)
	}
	if s.Unaccounted() {
		b.Surging = NoCap
	}
	return b
}

// beneathLimit adds a named limit's other load and its own figures. One that is lowered at all has no rating.
func (s *State) beneathLimit(name string, b *Beneath) {
	limit, known := s.Limit(name)
	if !known {
		return
	}
	element, _ := s.wired.Find(name)
	metered := s.OtherLoad(element) - s.wired.Other(element)
	b.Floors += s.wired.Load(element, func(i int) site.Watts { return s.wired.Elements[i].Other }) + metered
	b.Top, b.Rated, b.Least, b.Surging = min(limit.Hard, b.Floors+b.Span), site.Surge{}, max(limit.Floors, b.Floors), cmp.Or(limit.InForce, NoCap)
	// An order bounds what the limit would carry after a loss. A ramp that began at its present load would halve a pair's in one step.
	if s.wired.Redundant(element) {
		b.Top = max(b.Top, s.wired.Heaviest(element))
	}
	if b.Surging >= limit.Hard {
		b.Surging = site.Watts(float64(b.Surging) * max(s.wired.Elements[element].Surge.Ratio, 1))
	}
}
