package reserve

import (
	"cmp"
	"maps"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A choice is one way to reserve for a claim.
type choice struct {
	shares []state.Share
	// load is the most that the gang would add under each cap.
	load state.Load
	// like is one of the governed nodes that it may get, or nil if it is all in the shadow.
	like *state.Node
	// later says that the way is not open now, for lack of watts or of free accelerators.
	later bool
	// crowded is the cap that is in its way then, beside the gangs ahead of it.
	crowded state.Cap
	// cells are where a gang whose nodes are not chosen may land.
	cells []*cell
	// division is set if the gang is divided among those.
	division division
	// curtailed says that a curtailment could not be met with the gang running.
	curtailed bool
}

// governed returns how many of the choice's accelerators are not in the shadow.
func (c choice) governed() (count int) {
	for _, share := range c.shares {
		if !share.Shadow {
			count += share.Count
		}
	}
	return count
}

// placed returns the shares of a claim that names its nodes. A node that splay does not know needs no watts.
func placed(s *state.State, claim *Claim) (shares []state.Share) {
	counts := map[state.Share]int{}
	for id, count := range claim.Nodes {
		if node := s.Node(id); node != nil {
			counts[s.ShareOn(node, 0)] += min(count, node.Hardware.Accelerators)
		}
	}
	for _, share := range claim.leftover {
		count := share.Count
		share.Count = 0
		counts[share] += count
	}
	for share, count := range counts {
		share.Count = count
		shares = append(shares, share)
	}
	slices.SortFunc(shares, func(a, b state.Share) int {
		return cmp.Or(cmp.Compare(a.Feeder, b.Feeder), cmp.Compare(a.Each, b.Each), cmp.Compare(rank(a.Shadow), rank(b.Shadow)), cmp.Compare(a.Node, b.Node))
	})
	return shares
}

func rank(last bool) int {
	if last {
		return 1
	}
	return 0
}

// choose returns the way in which a claim fits now, or else the way for which it should wait.
// It reports false if the claim would not fit even if every other job ended.
func (r *round) choose(claim *Claim) (_ choice, possible bool) {
	held := r.state.Reservation(claim.Gang)
	switch {
	case claim.Accelerators == 0:
		c := r.exactly(claim, placed(r.state, claim))
		for _, id := range slices.Sorted(maps.Keys(claim.Nodes)) {
			if node := r.state.Node(id); node != nil && node.Mode != site.Shadow {
				c.like = node
				break
			}
		}
		c.curtailed = r.curtailsPlaced(claim)
		return c, fits(c, r.whenAlone(claim))
	case held != nil && claim.Accelerators <= state.CountOf(held.Shares):
		return r.exactly(claim, firstOf(held.Shares, claim.Accelerators)), true
	}
	return r.choosePool(claim)
}

func fits(c choice, room func(state.Cap) site.Watts) bool {
	_, short := shortOf(c.load, room)
	return !short
}

// exactly returns the choice of these shares. What the gang has already, admitted or reserved, adds no load.
func (r *round) exactly(claim *Claim, shares []state.Share) choice {
	return choice{shares: shares, load: less(r.state.LoadOf(r.state.Pending(claim.Gang, shares)), r.state.Reserved(claim.Gang))}
}

// firstOf returns the first count accelerators of some shares.
func firstOf(shares []state.Share, count int) (first []state.Share) {
	for _, share := range shares {
		share.Count = min(share.Count, count)
		count -= share.Count
		if share.Count > 0 {
			first = append(first, share)
		}
	}
	return first
}
