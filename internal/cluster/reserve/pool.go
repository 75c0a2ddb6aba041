package reserve

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// outlook is the site as one gang would find it: as it is now, or as it would be with no job.
type outlook struct {
	*round
	claim  *Claim
	stocks []stock
	empty  bool
	room   func(state.Cap) site.Watts
	// needs is how many accelerators the gang has neither admitted nor reserved.
	needs int
	// prefers are shares whose pools are filled first.
	prefers []state.Share
	// spills says that too few accelerators are free for the gang, so that it may land on any that come free.
	spills bool
	// vacates is what the gang gives up of its own promises, if it is placing members.
	vacates map[*cell]int
}

// choosePool is choose for a gang whose nodes its scheduler has yet to choose. It is given the widest region in which
// every cap could power all of it that might land there: the whole site, or a pool or a rack that its scheduler can keep it to.
// It may be divided if there is none, or if that would hold up others.
func (r *round) choosePool(claim *Claim) (_ choice, possible bool) {
	has := state.CountOf(r.state.Admitted(claim.Gang))
	if held := r.state.Reservation(claim.Gang); held != nil {
		has = max(has, state.CountOf(held.Shares))
	}
	now := outlook{round: r, claim: claim, stocks: r.stocksOf(claim.Allowed), room: r.left, needs: max(claim.Accelerators-has, 0)}
	if claim.Started { // nothing can steer it any more
		c := now.onTheSite()
		return c, fits(c, r.whenEmpty)
	}
	if has > 0 {
		return now.search()
	}
	// A search visits every rack, and a line has many gangs that are alike. Those behind one that must wait fare no better.
	key := shape{claim.Accelerators, claim.PerNode, claim.Even, claim.Racks, claim.Divisible, claim.Sheddable, claim.Probe, claim.TimeLimit, claim.Allowed, fmt.Sprint(claim.Pools, claim.Members)}
	found, known := r.survey.waiting[key]
	if !known {
		found.choice, found.possible = now.search()
	}
	if !found.possible || found.later || found.curtailed || r.paced && found.like != nil {
		r.survey.waiting[key] = found
	}
	return found.choice, found.possible
}

// shape is all of a claim that a search depends on, if its gang has nothing yet.
type shape struct {
	size, perNode                            int
	even, racks, divisible, sheddable, probe bool
	limit                                    time.Duration
	allowed                                  NodeSet
	lists                                    string
}

// outcome is what a search returns.
type outcome struct {
	choice
	possible bool
}

// search returns the first way that is open now, or else the first that would be on an empty site.
func (o outlook) search() (_ choice, possible bool) {
	var barred *choice
	for c := range o.ways() {
		c.curtailed = o.curtails(c)
		if _, unlent := o.unlending(o.claim, c); !c.curtailed && (!unlent || len(c.load) == 0) {
			return c, true
		}
		barred = new(c)
	}
	if barred != nil {
		return *barred, true
	}
	empty := o
	empty.empty, empty.room = true, o.whenAlone(o.claim)
	for c := range empty.ways() {
		c.later, c.curtailed = true, empty.curtails(c)
		c.crowded = state.WholeSite
		if o.siteHasRoom(c) {
			c.crowded, _ = shortOf(o.within(c, c.cells).load, o.room)
		}
		return c, true
	}
	return empty.within(empty.onTheSite(), o.survey.cells), false
}

// ways yields the choices that fit. Among pools and among racks, those that have most watts left come first.
func (o outlook) ways() iter.Seq[choice] {
	return func(yield func(choice) bool) {
		if o.claim.Divisible && len(o.claim.Members) == 0 && o.crowds() {
			if c, ok := o.divided(); ok && o.spreads(c.division) && !yield(c) {
				return
			}
		}
		leeways := o.leeways()
		if free := o.onTheSite(); o.siteHasRoom(free) && !o.strands(leeways, o.survey.cells) {
			if c := o.within(free, o.survey.cells); fits(c, o.room) && !yield(c) {
				return
			}
		}
		regions := o.roomiest(o.survey.pools)
		if o.claim.Racks {
			regions = append(regions, o.roomiest(o.survey.racks)...)
		}
		for _, in := range regions {
			if c := o.keptTo(in); fits(c, o.room) && !o.strands(leeways, in.cells) && !yield(c) {
				return
			}
		}
		if c, ok := o.divided(); ok {
			yield(c)
		}
	}
}

func (o outlook) siteHasRoom(c choice) bool {
	return c.load[state.WholeSite] <= max(o.room(state.WholeSite), 0)
}

// roomiest returns those of some regions that the gang could be kept to, and that have the accelerators for it.
func (o outlook) roomiest(regions []region) []region {
	rooms := map[*cell]site.Watts{}
	spoilt := o.spoilt()
	onSite := max(o.room(state.WholeSite), 0)
	regions = slices.DeleteFunc(slices.Clone(regions), func(in region) bool {
		return site.Watts(o.needs)*in.cells[0].each > onSite || !slices.Contains(o.claim.Pools, in.Pool) || o.unpromised(in, spoilt) < o.needs
	})
	for _, in := range regions {
		first := in.cells[0]
		rooms[first] = o.room(state.Cap(in.Feeder))
		for _, limit := range first.limits {
			if in.rack {
				rooms[first] = min(rooms[first], o.room(limit))
			}
		}
	}
	slices.SortStableFunc(regions, func(a, b region) int { return cmp.Compare(rooms[b.cells[0]], rooms[a.cells[0]]) })
	return regions
}

// offers returns how many accelerators a cell has for the gang, if it takes them perNode at a time.
func (o outlook) offers(c *cell, perNode int) (count int) {
	for _, size := range o.sizes(c) {
		count += size - size%max(perNode, 1)
	}
	return count
}

// sizes returns how many accelerators each of a cell's nodes has for the gang.
func (o outlook) sizes(c *cell) []int {
	if o.empty || o.spills {
		return o.stocks[c.index].all
	}
	return o.stocks[c.index].free
}

// among returns the outlook of a gang that is kept to some cells.
func (o outlook) among(cells []*cell) outlook {
	offered := map[Pool]int{}
	for _, c := range cells {
		offered[c.Pool] += max(o.offers(c, o.claim.PerNode)-c.promised, 0)
	}
	free := -o.survey.unplaced[Pool{Feeder: state.WholeSite}]
	for pool, count := range offered {
		free += max(count-o.survey.unplaced[pool], 0)
	}
	o.spills = free < o.needs
	return o
}

// takes returns the most accelerators that the gang might take in a cell.
func (o outlook) takes(c *cell) int {
	if o.claim.Even {
		return min(o.needs, o.offers(c, o.claim.PerNode))
	}
	return min(o.needs, o.offers(c, 1))
}

// unpromised returns how many accelerators a region is sure to have for the gang, beside the others that are kept to it and what they may spoil.
func (o outlook) unpromised(in region, spoilt spoilage) (count int) {
	promised := spoilt.roams(in)
	if !in.rack {
		promised += o.survey.unplaced[in.Pool] + spoilt.byPool[in.Pool]
	}
	for _, c := range in.cells {
		count += o.offers(c, o.claim.PerNode)
		promised += c.promised + spoilt.byCell[c.index]
	}
	if o.empty {
		return count
	}
	return max(count-promised, 0)
}

// keptTo returns the choice that keeps the gang to a region. One node of a rack stands for all.
func (o outlook) keptTo(in region) choice {
	most := slices.MaxFunc(in.cells, func(a, b *cell) int { return cmp.Compare(a.each, b.each) })
	share := state.Share{Feeder: in.Feeder, Shadow: in.Shadow, Each: most.each, Count: o.claim.Accelerators}
	if in.rack {
		share.Node = most.like.ID
	}
	c := o.exactly(o.claim, []state.Share{share})
	if !in.Shadow {
		c.like = most.like
	}
	return o.within(c, in.cells)
}

// onTheSite returns the choice that leaves the gang free, with its load on the site alone.
// It takes the governed accelerators first, and counts them all as the ones that need most.
func (o outlook) onTheSite() choice {
	var most cell
	for _, c := range o.survey.cells {
		if !c.Shadow && (most.like == nil || c.each > most.each) {
			most = *c
		}
	}
	offered := map[bool]int{} // by whether they are in the shadow
	for _, c := range o.survey.cells {
		offered[c.Shadow] += o.offers(c, 1)
		if !o.empty {
			offered[c.Shadow] -= c.promised
		}
	}
	for pool, count := range o.survey.unplaced {
		if !o.empty {
			offered[pool.Shadow] -= count
		}
	}
	size := o.claim.Accelerators
	inShadow := max(min(size-max(offered[false], 0), offered[true]), 0)
	if most.like == nil {
		inShadow = size
	}
	c := o.exactly(o.claim, firstOf([]state.Share{
		{Feeder: state.WholeSite, Each: most.each, Count: size - inShadow},
		{Feeder: state.WholeSite, Shadow: true, Count: inShadow},
	}, size))
	if inShadow < size {
		c.like = most.like
	}
	return c
}

// within gives a choice the most that could come beneath each cap of some cells, if the gang may land on any of them.
// That includes the gangs ahead of it which may land there too, since no cap but the widest counts those yet.
func (o outlook) within(c choice, cells []*cell) choice {
	c.cells = cells
	if c.load[state.WholeSite] == 0 {
		return c
	}
	type beneath struct {
		takes, ahead int
		each         site.Watts
		feeders      []site.FeederID
	}
	o = o.among(cells)
	sums := map[state.Cap]beneath{}
	for _, in := range cells {
		takes := o.takes(in)
		for i := 0; takes > 0 && i < len(in.limits); i++ {
			sum := sums[in.limits[i]]
			sum.takes += takes
			sum.each = max(sum.each, in.each)
			if _, named := in.limits[i].Pool(); named && !slices.Contains(sum.feeders, in.Feeder) {
				sum.feeders = append(sum.feeders, in.Feeder)
				sum.ahead += o.survey.unplaced[in.Pool]
			}
			sums[in.limits[i]] = sum
		}
	}
	c.load = o.exactly(o.claim, c.shares).load
	for limit, sum := range sums {
		count := min(sum.takes, o.needs)
		if !o.empty {
			count = min(count+sum.ahead+o.survey.unplaced[Pool{Feeder: state.WholeSite}], o.survey.open[limit])
		}
		if o.spills {
			count = max(count, min(sum.takes, o.needs))
		}
		_, named := limit.Pool()
		if watts := site.Watts(count) * sum.each; watts > c.load[limit] && (named || o.state.Book().Feeders[limit].Cap > 0) {
			c.load[limit] = watts
		}
	}
	return c
}

// take plans a choice. It spends only the watts that the state will count for it.
func (r *round) take(claim *Claim, c choice) {
	add(r.spent, r.exactly(claim, c.shares).load)
	r.noteLanding(claim)
	r.promiseAnew(claim.Gang, c.shares)
	r.plan.Reserves = append(r.plan.Reserves, state.Reservation{Gang: claim.Gang, Project: claim.Project, Priority: claim.Priority, Shares: c.shares})
}
