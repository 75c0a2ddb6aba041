package state

import (
	"cmp"
	"maps"
	"slices"

	"splay/internal/base/site"
)

// Room is what the caps leave for another scheduler, which chooses its jobs' nodes itself.
type Room struct {
	// Powerable is how many accelerators may be in use at once, with all at the least level.
	Powerable int
	// Closed holds the nodes on which no job should start, because their feeders could not power it.
	Closed map[site.NodeID]bool
}

// batch is a set of accelerators that are alike for the caps.
type batch struct {
	kind   batchKind
	each   site.Watts
	feeder site.FeederID
}

// batchKind is the order in which batches are given watts.
type batchKind int

const (
	inUse      batchKind = iota
	freeOthers           // on another scheduler's nodes
	freeOwn
)

// Room counts the accelerators in use first, and then the free ones. Those that need most come first,
// so the count holds for the site's cap whichever of them the other scheduler takes.
func (s *State) Room() Room {
	batches, governed := map[batch]int{}, make([][]*Node, len(s.feeders))
	for node := range s.Nodes(0) {
		free, each, kind := node.Free().Count(), s.LeastWatts(&node.Hardware), freeOthers
		switch {
		case node.Mode == site.Schedule:
			kind = freeOwn
		case each > 0:
			governed[node.Feeder] = append(governed[node.Feeder], node)
		}
		batches[batch{inUse, each, node.Feeder}] += node.Hardware.Accelerators - free
		batches[batch{kind, each, node.Feeder}] += free
	}
	room := Room{Powerable: s.powered(batches), Closed: map[site.NodeID]bool{}}

	stuck, widest, widestSpare := true, []*Node(nil), 0
	for id, nodes := range governed {
		headroom, spare := s.FeederHeadroom(site.FeederID(id)), 0
		if len(nodes) == 0 {
			continue
		}
		dearest := site.Watts(0)
		for _, node := range nodes {
			dearest, spare = max(dearest, s.LeastWatts(&node.Hardware)), spare+node.Free().Count()
		}
		// If the feeder can power as many as may be in use on the whole site, the count alone keeps its cap.
		if site.Watts(room.Powerable)*dearest > headroom+s.feeders[id].Least {
			s.closeBeyond(headroom, nodes, room.Closed)
		}
		stuck = stuck && !slices.ContainsFunc(nodes, func(n *Node) bool { return n.Free() != 0 && !room.Closed[n.ID] })
		if spare = min(spare, int(headroom/dearest)); spare > widestSpare {
			widest, widestSpare = nodes, spare
		}
	}
	// No feeder has watts for all that is free on one of its nodes. One is opened, and the count keeps its cap.
	if stuck && widestSpare > 0 {
		room.Powerable = min(room.Powerable, s.total.Used+widestSpare)
		for _, node := range widest {
			delete(room.Closed, node.ID)
		}
	}
	return room
}

// powered gives the batches their watts in order, and returns how many accelerators got them.
func (s *State) powered(batches map[batch]int) (count int) {
	left, feeders := s.Headroom()+s.total.Least, make([]site.Watts, len(s.feeders))
	for id := range feeders {
		feeders[id] = s.FeederHeadroom(site.FeederID(id)) + s.feeders[id].Least
	}
	spent := false
	for _, l := range slices.SortedFunc(maps.Keys(batches), func(a, b batch) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(b.each, a.each), cmp.Compare(a.feeder, b.feeder))
	}) {
		n := batches[l]
		switch {
		case l.kind == inUse && l.each == 0:
		case spent:
			continue
		case l.each > 0:
			n = min(n, int(max(feeders[l.feeder], 0)/l.each))
			if most := int(max(left, 0) / l.each); most < n {
				n, spent = most, true
			}
		}
		count, left = count+n, left-site.Watts(n)*l.each
		feeders[l.feeder] -= site.Watts(n) * l.each
	}
	return count
}

// closeBeyond closes those of a feeder's nodes whose free accelerators its headroom does not cover. The fullest stay open.
func (s *State) closeBeyond(headroom site.Watts, nodes []*Node, closed map[site.NodeID]bool) {
	slices.SortStableFunc(nodes, func(a, b *Node) int { return a.Free().Count() - b.Free().Count() })
	for _, node := range nodes {
		if need := site.Watts(node.Free().Count()) * s.LeastWatts(&node.Hardware); need <= headroom {
			headroom -= need
		} else {
			closed[node.ID] = true
		}
	}
}
