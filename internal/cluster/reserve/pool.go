package reserve

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// pool is what a Pool has.
type pool struct {
	Pool
	// like is the node whose accelerators need most, and each what one of them needs.
	like *state.Node
	each site.Watts
	// all counts its nodes by their accelerators in service, and free those that are heard by their unused ones.
	all, free [site.MaxAccelerators + 1]int
	// promised is the accelerators that are reserved in this pool, and floating those that are reserved in any of its kind.
	promised, floating int
}

// outlook is the site as it is now, or as it would be with no job.
type outlook struct {
	empty bool
	room  func(state.Cap) site.Watts
}

// offers returns how many accelerators the pool has for a gang that takes them perNode at a time.
func (o outlook) offers(p *pool, perNode int) (count int) {
	nodes, promised := &p.free, p.promised
	if o.empty {
		nodes, promised = &p.all, 0
	}
	for size, n := range nodes {
		count += n * (size - size%max(perNode, 1))
	}
	return max(count-promised, 0)
}

// ahead returns how many accelerators earlier gangs may yet take in the pool, beyond those that it is promised.
func (o outlook) ahead(p *pool) int {
	if o.empty {
		return 0
	}
	return p.floating
}

// choosePool is choose for a gang whose nodes its scheduler has yet to choose. In order of preference, it may go:
//
//  1. anywhere, if each feeder could power all of it that might land there;
//  2. to one pool that has the accelerators and the watts, if the scheduler can keep it there;
//  3. anywhere after all, if neither can ever be but the feeders can power it between them.
//     A part of it that lands on a spent feeder then waits there, as any adopted job would.
func (r *round) choosePool(claim *Claim) (_ choice, possible bool) {
	r.survey()
	now, empty := outlook{room: r.left}, outlook{empty: true, room: r.whenEmpty}
	for _, ways := range []func(*Claim, outlook) []choice{r.safeWays, r.spread} {
		for _, o := range []outlook{now, empty} {
			for _, c := range ways(claim, o) {
				if fits(c, o.room) {
					c.later = o.empty
					return c, true
				}
			}
		}
	}
	return r.anywhere(claim, empty), false
}

// safeWays returns the first two kinds of choice. The pools that have most watts left come first.
func (r *round) safeWays(claim *Claim, o outlook) (ways []choice) {
	anywhere := r.anywhere(claim, o)
	adds := anywhere.load[state.WholeSite]
	for i := range r.pools {
		p := &r.pools[i]
		most := min(claim.Accelerators+o.ahead(p), o.offers(p, 1))
		if watts := site.Watts(most) * p.each; watts > 0 && adds > 0 && r.state.Book().Feeders[p.Feeder].Cap > 0 {
			anywhere.load[state.Cap(p.Feeder)] = watts
		}
		if !slices.Contains(claim.Pools, p.Pool) || o.offers(p, claim.PerNode) < claim.Accelerators {
			continue
		}
		c := r.exactly(claim, []state.Share{{Feeder: p.Feeder, Shadow: p.Shadow, Each: p.each, Count: claim.Accelerators}})
		if !p.Shadow {
			c.like = p.like
		}
		ways = append(ways, c)
	}
	slices.SortStableFunc(ways, func(a, b choice) int {
		return cmp.Compare(o.room(state.Cap(b.shares[0].Feeder)), o.room(state.Cap(a.shares[0].Feeder)))
	})
	return append([]choice{anywhere}, ways...)
}

// spread returns the third kind of choice. It counts the gang under the feeders' caps as if it went where they have most room.
func (r *round) spread(claim *Claim, o outlook) []choice {
	c, lacks := r.anywhere(claim, o), claim.Accelerators
	for i := range r.pools {
		p := &r.pools[i]
		count := min(lacks, o.offers(p, claim.PerNode))
		if p.each > 0 {
			count = min(count, int(max(o.room(state.Cap(p.Feeder)), 0)/p.each))
		}
		lacks -= count
		if count > 0 && p.each > 0 {
			c.load[state.Cap(p.Feeder)] = site.Watts(count) * p.each
		}
	}
	if lacks > 0 {
		return nil
	}
	return []choice{c}
}

// anywhere returns the choice that leaves a gang free, with its load on the site alone.
// It takes the governed accelerators first, and counts them all as the ones that need most.
func (r *round) anywhere(claim *Claim, o outlook) choice {
	var like *state.Node
	var each site.Watts
	governed, shadow := 0, 0
	for i := range r.pools {
		switch p := &r.pools[i]; {
		case p.Shadow:
			shadow += o.offers(p, 1)
		default:
			governed += o.offers(p, 1)
			if like == nil || p.each > each {
				like, each = p.like, p.each
			}
		}
	}
	if len(r.pools) > 0 && !o.empty {
		governed, shadow = max(governed-r.floating(false), 0), max(shadow-r.floating(true), 0)
	}
	inShadow := min(max(claim.Accelerators-governed, 0), shadow)
	if like == nil {
		inShadow = claim.Accelerators
	}
	c := r.exactly(claim, firstOf([]state.Share{
		{Feeder: state.WholeSite, Each: each, Count: claim.Accelerators - inShadow},
		{Feeder: state.WholeSite, Shadow: true, Count: inShadow},
	}, claim.Accelerators))
	if inShadow < claim.Accelerators {
		c.like = like
	}
	return c
}

// floating returns the accelerators that are reserved on no feeder in particular, in the shadow or out of it.
func (r *round) floating(shadow bool) int {
	if i := slices.IndexFunc(r.pools, func(p pool) bool { return p.Shadow == shadow }); i >= 0 {
		return r.pools[i].floating
	}
	return 0
}

// survey lists the pools, once in a round.
func (r *round) survey() {
	if r.pools != nil {
		return
	}
	r.pools, r.limits = []pool{}, newLimits()
	index := map[Pool]int{}
	for node := range r.state.Nodes(0) {
		if node.Mode == site.Schedule {
			continue
		}
		key := Pool{node.Feeder, node.Mode == site.Shadow}
		if _, listed := index[key]; !listed {
			index[key] = len(r.pools)
			r.pools = append(r.pools, pool{Pool: key, like: node})
		}
		p := &r.pools[index[key]]
		if each := r.state.LeastWatts(&node.Hardware); each > p.each {
			p.like, p.each = node, each
		}
		all, free := r.accelerators(node)
		p.all[all]++
		p.free[free]++
	}
	for held := range r.state.Reservations("") {
		r.promise(held.Pending)
	}
	for _, planned := range r.plan.Reserves {
		r.promise(planned.Shares)
	}
}

// accelerators returns how many a node has in service, and how many of those a gang could have now.
func (r *round) accelerators(node *state.Node) (all, free int) {
	unusable := node.OutOfService
	all = node.Hardware.Accelerators - unusable.Count()
	if !r.Alive(node.ID) {
		return all, 0
	}
	for i := range node.Work {
		unusable |= node.Work[i].Slots
	}
	return all, node.Hardware.Accelerators - unusable.Count()
}

func (r *round) promise(shares []state.Share) {
	for _, share := range shares {
		r.limits.promise(share)
		for i := range r.pools {
			switch p := &r.pools[i]; {
			case p.Shadow != share.Shadow:
			case share.Feeder == state.WholeSite:
				p.floating += share.Count
			case share.Feeder == p.Feeder:
				p.promised += share.Count
			}
		}
	}
}

// take counts a choice as made. A gang that may go anywhere spends the site's watts alone.
func (r *round) take(c choice) {
	reserved := r.state.LoadOf(c.shares)
	for limit, watts := range c.load {
		r.spent[limit] += min(watts, reserved[limit])
	}
	r.promise(c.shares)
}
