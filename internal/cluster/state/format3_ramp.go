package state

import (
	"splay/internal/base/site"
	"splay/internal/power/curtail"
)

// topFormat3 is [Beneath.Top] as format 3 has it, from which the ramps in its logs follow. It counts the
// peak of a node that is locked out, and weighs each node by what a named limit carries of it at present.
func (s *State) topFormat3(scope curtail.Scope) site.Watts {
	book, most := &s.head.Book, site.Watts(0)
	for node := range s.Nodes(0) {
		most += s.borneFormat3(node, scope, node.Exposure().Always())
		most += s.borneFormat3(node, scope, max(node.Hardware.NodePeak()-node.Reserved(), 0))
	}
	if scope.OnFeeder && book.Feeders[scope.Feeder].Ordered() != 0 {
		most = min(most, book.Feeders[scope.Feeder].Ordered())
	}
	if scope.Limit == "" {
		return min(most, book.Ordered())
	}
	element, _ := s.wired.Find(scope.Limit)
	most += s.wired.Load(element, func(i int) site.Watts { return s.wired.Elements[i].Other })
	most += s.OtherLoad(element) - s.wired.Other(element)
	most = min(most, s.wired.hard(scope.Limit))
	if s.wired.Redundant(element) {
		return max(most, s.wired.Heaviest(element))
	}
	return most
}

func (s *State) borneFormat3(node *Node, scope curtail.Scope, watts site.Watts) site.Watts {
	if scope.Limit == "" && s.IsBeneath(node, scope) {
		return watts
	}
	for _, at := range s.PoolsOf(node) {
		if s.LimitName(PoolCap(at)) == scope.Limit {
			return s.wired.Borne(&s.wired.Pools[at], watts)
		}
	}
	return 0
}
