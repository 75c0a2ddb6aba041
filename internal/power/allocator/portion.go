package allocator

import (
	"slices"
	"sort"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// Sealed nodes lend their slices of a named limit only to protected jobs. This file proposes how much, and the promises of
// lease/limit.go bound that as on any site. In each pool, the borrowers first get the slices that are not in use.
// The other nodes then come down to the highest level that frees the rest, but none goes under its least draws.
//
// The corridor's ledger counts every accelerator from its least draw up to the limit that it was granted, whether or not the node
// has the watts for that. A lender keeps its least draws, and a borrower its granted limits, so nothing leaves the corridor.

const portionSteps = 1000

// portion is a sealed node's part in those loans. The zero portion has it keep to its own slices.
type portion struct {
	// pooled has the node promise, so that it can lend or borrow.
	pooled bool
	// limits is as [corridor.Grant.Limits].
	limits site.Watts
}

// sliceUse is what a node does with its slices, in watts above its floor.
type sliceUse struct {
	*node
	// uses and needs are what its granted limits, and what its protected jobs and least draws, take of its own slices. lacks is the rest of the second.
	own, uses, needs, lacks site.Watts
	// keeps and gets are what all its pools leave it of own, and lend it of lacks.
	keeps, gets site.Watts
}

func (n *node) sliceUse() sliceUse {
	granted, essential := n.corridor.Limits(&n.Hardware)
	wanted, needed, own := n.costOf(granted)+n.excess, n.costOf(essential)+n.excess, n.feeder.limits.Own(&n.outlet)
	use := sliceUse{node: n, own: own, uses: min(wanted, own), needs: min(needed, own)}
	if n.protected > 0 {
		use.lacks = needed - use.needs
	}
	use.keeps, use.gets = own, use.lacks
	return use
}

// costOf returns what a sum of the node's limits costs above its floor.
func (n *node) costOf(limits site.Watts) site.Watts {
	return max(n.Hardware.Base+n.Hardware.Cost(limits)-n.Hardware.NodeFloor(), 0)
}

// under returns what the node may keep under a level, which is in thousandths of its span.
func (u *sliceUse) under(level int) site.Watts {
	return min(u.own, max(u.needs, u.span*site.Watts(level)/portionSteps))
}

// apportion sets the portions of a sealed feeder's nodes.
func (f *feeder) apportion(now mono.Time) {
	var uses []sliceUse
	for _, n := range f.nodes {
		n.portion = portion{}
		if n.outlet.Limited() && n.corridor != nil && n.answers(now) {
			uses = append(uses, n.sliceUse())
		}
	}
	if !slices.ContainsFunc(uses, func(use sliceUse) bool { return use.lacks > 0 }) {
		return
	}
	members := map[*lease.Pool][]*sliceUse{}
	for i := range uses {
		for _, pool := range uses[i].outlet.Pools {
			members[pool] = append(members[pool], &uses[i])
		}
	}
	for pool := range members { // each only lowers keeps and gets, so the order does not matter
		f.dividePool(pool, members[pool])
	}
	for _, use := range uses {
		if hw := &use.Hardware; use.portion.pooled {
			use.portion.limits = hw.Afford(hw.NodeFloor() - hw.Base + max(use.keeps+use.gets-use.excess, 0))
		}
	}
}

func (f *feeder) dividePool(pool *lease.Pool, members []*sliceUse) {
	watts, lacks := -pool.Withheld, site.Watts(0)
	for _, use := range members {
		watts += f.limits.Slice(&use.outlet, slices.Index(use.outlet.Pools, pool))
		lacks += use.lacks
	}
	free := func(level int) site.Watts {
		left := watts
		for _, use := range members {
			left -= min(use.uses, use.under(level))
		}
		return left
	}
	level := portionSteps
	if pool.Withheld == 0 { // What is withheld for a silent node comes out of the loans, and slows nobody else.
		level -= sort.Search(portionSteps, func(fall int) bool { return free(portionSteps-fall) >= lacks })
	}
	lent := max(min(lacks, free(level)), 0)
	for _, use := range members {
		use.gets = min(use.gets, use.lacks*lent/max(lacks, 1))
		use.keeps = min(use.keeps, use.under(level))
		use.portion.pooled = use.portion.pooled || lent > 0
	}
}
