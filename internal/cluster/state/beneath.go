package state

import (
	"iter"
	"slices"

	"splay/internal/base/site"
)

// This file answers for what is beneath a named limit: its nodes, and the watts that their jobs were admitted on.

// poolTally sums up the enrolled nodes of one pool.
type poolTally struct {
	// peaks is the sum of their racks' NodePeak, of which the pool has its limit's firm Part.
	peaks site.Watts
	// floors and least are as in [Tally].
	floors, least site.Watts
}

// tallyPools sums up every pool afresh.
func (s *State) tallyPools() {
	s.pools = make([]poolTally, len(s.wired.Pools))
	for node := range s.Nodes(0) {
		s.countInPools(node, +1)
	}
}

func (s *State) countInPools(node *Node, sign int) {
	pools := s.PoolsOf(node)
	if len(pools) == 0 {
		return
	}
	var own Tally
	s.addNode(&own, node, sign)
	peak := site.Watts(sign) * s.RackOf(node.Name).NodePeak
	for _, at := range pools {
		p := &s.pools[at]
		p.peaks, p.floors, p.least = p.peaks+peak, p.floors+site.Watts(sign)*node.Reserved(), p.least+own.Least
	}
}

// PoolsOf returns the pools that a node is in, as indexes of the [State.Tree]'s. The caller must not change them.
func (s *State) PoolsOf(node *Node) []int {
	if !s.wired.limited {
		return nil
	}
	rack, listed := s.wired.element(node.Name)
	if !listed {
		return nil
	}
	return s.wired.Joined(rack)
}

// PoolHeadroom is [State.Headroom] for one pool of a named limit. No job is admitted on the reserve.
func (s *State) PoolHeadroom(pool int) site.Watts {
	p, share := &s.pools[pool], &s.head.Division.Shares[s.wired.Pools[pool].Limit]
	return share.Firm.Of(p.peaks) - p.floors - p.least
}

// LimitHeadroom returns the least [State.PoolHeadroom] above a node, which is vast if it is beneath no limit.
func (s *State) LimitHeadroom(node *Node) site.Watts {
	headroom := site.Watts(NoCap)
	for _, pool := range s.PoolsOf(node) {
		headroom = min(headroom, s.PoolHeadroom(pool))
	}
	return headroom
}

// NamedLimit is how a limit or a rack stands.
type NamedLimit struct {
	// Cap is Hard, unless it has been lowered. InForce is as in [Division].
	Hard, Cap, InForce site.Watts
	// Floors is the least that it can be lowered to. That includes its other load, and what its holdouts have.
	Floors site.Watts
}

// Limit returns a limit or a rack that has a hard figure.
func (s *State) Limit(name string) (NamedLimit, bool) {
	if s.wired.hard(name) == 0 {
		return NamedLimit{}, false
	}
	i, _ := s.wired.Find(name)
	d := &s.head.Division
	return NamedLimit{s.wired.hard(name), d.Shares[i].Cap, d.InForce[i], d.Shares[i].Least}, true
}

// NodesBeneath yields the enrolled nodes whose load can reach a limit or a rack, in order.
func (s *State) NodesBeneath(name string) iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		limit, known := s.wired.Find(name)
		if !known {
			return
		}
		for node := range s.Nodes(0) {
			rack, listed := s.wired.element(node.Name)
			if listed && slices.Contains(s.wired.Above(rack), limit) && !yield(node) {
				return
			}
		}
	}
}
