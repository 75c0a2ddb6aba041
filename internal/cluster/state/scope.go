package state

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
	"splay/internal/power/wiring"
)

// Beneath sums up the [Exposure] of the nodes that a curtailment bounds, in one of the cases in which that must hold.
type Beneath struct {
	// Floors is the most that they draw with every limit at its floor, failed accelerators included. Span is what their peaks add.
	Floors, Span site.Watts
	// Protected is the part of Span that protected jobs have.
	Protected site.Watts
	// Idle is the part of Floors that is not drawn, as long as the accelerators with no job burn nothing.
	Idle site.Watts
	// Regained is as in [Exposure].
	Regained site.Watts
	// Top is the most that their peaks and the standing caps let them be granted, and Rated is the rating of that.
	Top   site.Watts
	Rated site.Surge
	// Surging is the most that the caps in force and their ratings let them draw. No cap can bring that under Least.
	Surging, Least site.Watts
	// InForce is what the grants are known to fit.
	InForce site.Watts
	// Unseen is what the accelerators may draw above their floors that have yet to be seen to obey their limits.
	// It is known only while some order has no room for it.
	Unseen site.Watts
	// Unsettled is [lease.Book.Unsettled].
	Unsettled site.Watts

	scope   curtail.Scope
	bearing wiring.Bearing // of a named limit
}

// IsBeneath reports whether a curtailment of some scope bounds a node.
func (s *State) IsBeneath(node *Node, scope curtail.Scope) bool {
	if scope.Limit == "" {
		return !scope.OnFeeder || node.Feeder == scope.Feeder
	}
	return slices.ContainsFunc(s.PoolsOf(node), func(pool int) bool { return s.LimitName(PoolCap(pool)) == scope.Limit })
}

// Borne returns how much of some watts that a node draws counts in a sum. A node with two cords may put only a part on each.
func (s *State) Borne(node *Node, b *Beneath, watts site.Watts) site.Watts {
	switch {
	case b.scope.Limit != "":
		var borne site.Watts
		for _, pool := range s.PoolsOf(node) {
			if !s.goneFrom(pool, node) {
				borne += b.bearing.Of([]int{pool}, watts)
			}
		}
		return borne
	case s.IsBeneath(node, b.scope):
		return watts
	}
	return 0
}

// Above returns the named limits that a node's load can reach, by their places in the [State.Tree]. The caller must not change them.
func (s *State) Above(node *Node) []int {
	if rack, listed := s.RackIndex(node); listed && s.wired.limited {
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

// Beneath returns the first of a scope's [State.Cases].
func (s *State) Beneath(scope curtail.Scope) Beneath { return s.Cases(scope)[0] }

// Cases returns the sums beneath a scope, the one with the highest floors first. The site and a feeder have one.
// A named limit has that of its worst stated loss, or one for each loss that could be the worst.
func (s *State) Cases(scope curtail.Scope) (cases []Beneath) {
	if _, named := s.Limit(scope.Limit); named {
		element, _ := s.wired.Find(scope.Limit)
		for _, bearing := range s.wired.Bearings(element) {
			cases = append(cases, s.beneathLimit(scope, bearing))
		}
	} else {
		cases = append(cases, s.beneathCap(scope))
	}
	for i := 0; s.Unaccounted() && i < len(cases); i++ {
		cases[i].Surging, cases[i].InForce = NoCap, NoCap
	}
	slices.SortStableFunc(cases, func(a, b Beneath) int { return cmp.Compare(b.Floors, a.Floors) })
	return cases
}

// sumBeneath begins a Beneath, given how any one figure of the nodes' exposures adds up there.
func sumBeneath(scope curtail.Scope, sum func(figure func(*Exposure) site.Watts) site.Watts) Beneath {
	return Beneath{
		scope:     scope,
		Floors:    sum((*Exposure).Always),
		Span:      sum(func(e *Exposure) site.Watts { return e.Most - e.Floors }),
		Protected: sum(func(e *Exposure) site.Watts { return e.Shielded }),
		Idle:      sum(func(e *Exposure) site.Watts { return e.Undrawn }),
		Regained:  sum(func(e *Exposure) site.Watts { return e.Regained }),
	}
}

// beneathCap returns the sums of the site or a feeder. Any other scope has no nodes.
func (s *State) beneathCap(scope curtail.Scope) Beneath {
	book, nodes := &s.head.Book, &Exposure{}
	ordered := book.Ordered()
	switch {
	case scope == curtail.Scope{}:
		nodes = &s.total.Exposure
	case scope.OnFeeder && int(scope.Feeder) < len(s.feeders):
		nodes = &s.feeders[scope.Feeder].Exposure
		ordered = min(ordered, cmp.Or(book.Feeders[scope.Feeder].Ordered(), NoCap))
	}
	b := sumBeneath(scope, func(figure func(*Exposure) site.Watts) site.Watts { return figure(nodes) })
	b.Top, b.Rated, b.Least = min(ordered, b.Floors+b.Span), book.Standing().Rated, b.Floors
	b.InForce, b.Surging = book.Beneath(scope)
	b.InForce = min(b.InForce, book.Kept()) + nodes.Lifted
	b.Surging += nodes.Lifted
	b.Unseen, b.Unsettled = book.UnseenBeneath(scope), book.Unsettled(scope)
	return b
}

// beneathLimit returns the sums of a named limit, with its other load. One that is lowered at all has no rating.
func (s *State) beneathLimit(scope curtail.Scope, bearing wiring.Bearing) Beneath {
	limit, _ := s.Limit(scope.Limit)
	element, _ := s.wired.Find(scope.Limit)
	b := sumBeneath(scope, func(figure func(*Exposure) site.Watts) site.Watts {
		return bearing.Sum(func(pool int) site.Watts { return figure(&s.pools[pool].Exposure) - figure(&s.pools[pool].gone) })
	})
	b.bearing = bearing
	b.Unseen = s.untestedBeneath(scope.Limit)
	metered, unloaded := s.OtherLoad(element)-s.wired.Other(element), s.Unloaded()(element)
	b.Floors += metered
	if !unloaded {
		b.Floors += bearing.Sum(s.wired.OtherIn)
	}
	b.Top, b.Least, b.InForce = min(limit.Hard, b.Floors+b.Span), max(limit.Floors, b.Floors), cmp.Or(s.head.Division.InForce[element], NoCap)
	// An order bounds what the limit would carry after a loss, which may be as much as its overload.
	if s.wired.Redundant(element) {
		b.Top = max(b.Top, s.wired.Heaviest(element))
	}
	if unloaded {
		b.InForce = 0
	}
	b.Surging = b.InForce
	if b.Surging >= limit.Hard {
		b.Surging = site.Watts(float64(b.Surging) * max(s.wired.Elements[element].Surge.Ratio, 1))
	}
	return b
}

// Asleep returns the [Exposure.Asleep] that a scope carries at present. The nodes' own sums of their draws include it.
func (s *State) Asleep(scope curtail.Scope) site.Watts {
	switch limit, named := s.wired.Find(scope.Limit); {
	case named:
		return s.wired.Present(limit).Sum(func(pool int) site.Watts { return s.pools[pool].Asleep - s.pools[pool].gone.Asleep })
	case !scope.OnFeeder:
		return s.total.Asleep
	case int(scope.Feeder) < len(s.feeders):
		return s.feeders[scope.Feeder].Asleep
	}
	return 0
}
