package reserve

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A scheduler that can hold each member of a gang back, and send it to the nodes of one cell, lets the gang be divided.
// Its reservation then has a share for each of those cells, in which one node stands for all, so every cap counts just what
// will come beneath it. Two feeders that each power 12 accelerators can take a gang of 20 in that way, and in no other.
//
// Such a scheduler asks again whenever it holds members back, as when one replaces another. So the watts that the member gets
// are there at that time, whatever has been spent since the gang was let start.

// A division counts a gang's accelerators by cell.
type division []int

func (d division) total() (count int) {
	for _, in := range d {
		count += in
	}
	return count
}

func (d division) in(cells []*cell) (count int) {
	for _, c := range cells {
		count += d[c.index]
	}
	return count
}

// shares returns those of the sum of some divisions.
func (s *survey) shares(parts ...division) (shares []state.Share) {
	for i, c := range s.cells {
		share := state.Share{Feeder: c.Feeder, Shadow: c.Shadow, Each: c.each, Node: c.like.ID}
		for _, part := range parts {
			share.Count += part[i]
		}
		if share.Count > 0 {
			shares = append(shares, share)
		}
	}
	return shares
}

// divided returns the choice that divides a gang which has yet to start. It reports false if the cells cannot take it all.
func (o outlook) divided() (choice, bool) {
	if !o.claim.Divisible {
		return choice{}, false
	}
	has := o.survey.divisionOf(o.admitted(o.claim.Gang))
	var pending []state.Share
	if held := o.state.Reservation(o.claim.Gang); held != nil {
		pending = held.Pending
	}
	more := o.divide(o.needs)
	c := o.exactly(o.claim, firstOf(slices.Concat(pending, o.survey.shares(has, more)), o.claim.Accelerators))
	c.division = more
	for i, in := range o.survey.cells {
		if more[i] == 0 {
			continue
		}
		c.cells = append(c.cells, in)
		if !in.Shadow {
			c.like = in.like
		}
	}
	return c, more.total() == o.needs && fits(c, o.room)
}

// crowds reports whether the other gangs in the line might have to wait for this one to land, if it could land anywhere.
func (o outlook) crowds() bool {
	if o.unheld <= o.claim.Accelerators {
		return false
	}
	return slices.ContainsFunc(o.survey.cells, func(c *cell) bool {
		return slices.ContainsFunc(c.limits, func(limit state.Cap) bool {
			count := o.unheld
			if !o.empty {
				count = min(count, o.survey.open[limit])
			}
			return o.room(limit) < min(site.Watts(count)*c.each, o.room(state.WholeSite))
		})
	})
}

// spreads reports whether a division has a node for each member. They may need that, as for a port of the host.
func (o outlook) spreads(d division) bool {
	perNode := o.claim.PerNode
	spoilt := o.spoilt()
	return perNode == 0 || !slices.ContainsFunc(o.survey.cells, func(c *cell) bool {
		apart := -c.promised - spoilt.byCell[c.index] - spoilt.roams(c.region())
		for _, size := range o.stocks[c.index].free {
			if size >= perNode {
				apart += perNode
			}
		}
		return d[c.index] > max(apart, 0)
	})
}

// divide finds cells that have both accelerators and watts for up to count of the gang's. It fills those with most watts left first.
func (o outlook) divide(count int) division {
	free, watts := make([]int, len(o.survey.cells)), make([]site.Watts, len(o.survey.cells))
	spoilt, leeways := o.spoilt(), o.leeways()
	smallest := o.claim.PerNode
	if len(o.claim.Members) > 0 { // [Members.fullest] fits those to the nodes
		smallest = 1
	}
	for i, c := range o.survey.cells {
		watts[i] = o.left(state.WholeSite)
		for _, limit := range c.limits {
			watts[i] = min(watts[i], o.left(limit))
		}
		free[i] = o.offers(c, smallest)
		if !o.empty {
			free[i] -= c.promised - o.vacates[c] + spoilt.byCell[i] + spoilt.roams(c.region())
		}
	}
	cells := slices.Clone(o.survey.cells)
	away := func(c *cell) int {
		if slices.ContainsFunc(o.prefers, func(s state.Share) bool { return Pool{s.Feeder, s.Shadow}.covers(c) }) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(cells, func(a, b *cell) int {
		return cmp.Or(away(a)-away(b), cmp.Compare(watts[b.index], watts[a.index]), cmp.Compare(free[b.index], free[a.index]))
	})
	found, spent, loose := make(division, len(cells)), state.Load{}, o.loose()
	give := func(c *cell, takes int) {
		for _, limit := range append(slices.Clip(c.limits), state.WholeSite) {
			spent[limit] += site.Watts(takes-found[c.index]) * c.each
		}
		found[c.index] = takes
	}
	most := func(c *cell) int { // beside what the other cells have been given
		takes := free[c.index]
		for _, l := range leeways {
			if slices.Contains(l.cells, c) {
				takes = min(takes, l.count-found.in(l.cells))
			}
		}
		for _, limit := range append(slices.Clip(c.limits), state.WholeSite) {
			room := o.room(limit) - spent[limit]
			if site.Watts(o.survey.open[limit])*c.each > o.room(limit) { // or it could power whatever came
				room -= site.Watts(loose[limit]) * c.each
			}
			if c.each > 0 {
				takes = min(takes, int(room/c.each))
			}
		}
		return max(takes, 0)
	}
	members := o.claim.Members
	for _, c := range cells {
		takes := min(count, most(c))
		if len(members) > 0 {
			some := members.fullest(o.sizes(c), takes)
			members, takes = members.without(some), some.Total()
		} else if takes < count {
			takes = wholeMembers(takes, o.claim)
		}
		give(c, takes)
		count -= takes
	}
	if count > 0 && members.Total() == count { // unequal members may fit in another way
		for _, c := range cells {
			give(c, 0)
		}
		o.claim.Members.deal(cells, o.sizes, most, give)
	}
	return found
}

// wholeMembers rounds a number of accelerators down to what the largest members of a gang can fill.
func wholeMembers(count int, claim *Claim) int { return max(count-count%max(claim.PerNode, 1), 0) }

// loose returns how many reserved accelerators may land beneath each cap, which does not count them.
func (o outlook) loose() map[state.Cap]int {
	if o.empty {
		return nil
	}
	heldBack := map[Pool]int{}
	for _, shares := range o.heldBack {
		for _, share := range shares {
			heldBack[Pool{share.Feeder, share.Shadow}] += share.Count
		}
	}
	type beneath struct {
		Pool
		limit state.Cap
	}
	counts, counted := map[state.Cap]int{}, map[beneath]bool{}
	for _, c := range o.survey.cells {
		for _, limit := range c.limits {
			_, named := limit.Pool()
			for _, pool := range []Pool{{Feeder: state.WholeSite}, c.Pool} {
				if count := o.survey.unplaced[pool] - heldBack[pool]; count > 0 && (named || pool != c.Pool) && !counted[beneath{pool, limit}] {
					counted[beneath{pool, limit}] = true
					counts[limit] += count
				}
			}
		}
	}
	return counts
}

// admitted counts a gang's admitted accelerators on each node.
func (r *round) admitted(gang string) map[site.NodeID]int {
	counts := map[site.NodeID]int{}
	for _, id := range r.state.TasksOf(gang).Nodes {
		_, task := r.state.GangTask(id, gang)
		counts[id] = (task.Slots &^ task.Unadmitted).Count()
	}
	return counts
}

// heard is the division of a gang's admitted accelerators on the nodes that are heard from.
func (r *round) heard(gang string) division {
	counts := r.admitted(gang)
	for id := range counts {
		if !r.Alive(id) {
			delete(counts, id)
		}
	}
	return r.surveyed().divisionOf(counts)
}

func (s *survey) divisionOf(counts map[site.NodeID]int) division {
	d := make(division, len(s.cells))
	for id, count := range counts {
		if c := s.of[id]; c != nil {
			d[c.index] += count
		}
	}
	return d
}

// split sorts shares into those that are in some cell, and those that may land in several.
func (s *survey) split(shares []state.Share) (placed division, wide []state.Share) {
	placed = make(division, len(s.cells))
	for _, share := range shares {
		if c := s.of[share.Node]; c != nil {
			placed[c.index] += share.Count
		} else {
			wide = append(wide, share)
		}
	}
	return placed, wide
}

// holdBack notes the accelerators of a claim that land nowhere until they have a place.
// Otherwise two such gangs could each wait for watts that are kept in case the other lands there.
func (r *round) holdBack(claim *Claim) {
	if held := r.state.Reservation(claim.Gang); held != nil && claim.Placing > 0 {
		_, wide := r.surveyed().split(held.Pending)
		r.heldBack[claim.Gang] = firstOf(wide, max(claim.Placing-r.heard(claim.Gang).total(), 0))
	}
}

// mayPlace reports whether a claim asks where members may go, and has the reservation for them.
func (r *round) mayPlace(claim *Claim) bool {
	held := r.state.Reservation(claim.Gang)
	return claim.Placing > 0 && held != nil && serves(r.state, held, claim)
}

// placeBeforeGrowing places what a gang's reservation has the watts for, if its claim has outgrown that. It reports whether that is all for this round.
func (r *round) placeBeforeGrowing(claim *Claim) bool {
	held := r.state.Reservation(claim.Gang)
	if claim.Placing == 0 || held == nil || len(held.Pending) == 0 || claim.Accelerators <= state.CountOf(held.Shares) {
		return false
	}
	asHeld, before := *claim, len(r.plan.Reserves)
	asHeld.Accelerators = state.CountOf(held.Shares)
	judged := r.place(&asHeld, held)
	if judged.Verdict != Held && len(r.plan.Reserves) == before {
		return false
	}
	r.judged[claim.Gang] = judged
	return true
}

// place finds cells for the members that a gang's scheduler holds back, as far as there are any, and moves their part of its
// reservation there. The scheduler is told of them once the state shows that.
func (r *round) place(claim *Claim, held *state.Reservation) Judgement {
	s, heard := r.surveyed(), r.heard(claim.Gang)
	needs := max(claim.Placing-heard.total(), 0)
	if pending := state.CountOf(held.Pending); needs > pending { // it replaces what it had on silent nodes
		r.disownSilent(claim.Gang)
		needs = pending
	}
	placing := *claim
	placing.Divisible = true
	o := outlook{round: r, claim: &placing, stocks: r.stocksOf(claim.Allowed)}
	spare, wide := s.split(held.Pending)
	kept := make(division, len(s.cells))
	for i, c := range s.cells {
		if spare[i] > 0 {
			kept[i] = o.usable(c, spare[i])
			spare[i] -= kept[i]
		}
	}
	odd := make(division, len(s.cells))
	if each := max(claim.PerNode, 1); needs > kept.total() && needs%each == 0 { // no member can have a part of its place in each of two cells
		o.vacates = map[*cell]int{}
		for i, c := range s.cells {
			odd[i] = kept[i] % each
			kept[i], o.vacates[c] = kept[i]-odd[i], odd[i]
		}
	}
	needs = max(needs-kept.total(), 0)
	rest := slices.Concat(wide, s.shares(spare), s.shares(odd))
	freed := less(r.state.LoadOf(rest), r.state.LoadOf(firstOf(rest, state.CountOf(rest)-needs)))
	o.room = func(limit state.Cap) site.Watts { return r.left(limit) + freed[limit] }
	o.needs = needs
	if len(wide) == len(held.Pending) && needs > 0 && heard.total()+needs >= claim.Placing && o.mayRoam(wide) {
		delete(r.heldBack, claim.Gang)
		r.noteLanding(claim)
		r.expect(claim.Gang, wide)
		return Judgement{Verdict: Held}
	}
	o.prefers = wide // a member that replaces another may need what that had there, such as a volume
	moved := o.divide(needs)
	rest = firstOf(rest, state.CountOf(rest)-moved.total())
	spare, wide = s.split(rest)
	shares := slices.Concat(wide, s.shares(s.divisionOf(r.admitted(claim.Gang)), kept, moved, spare))
	shares = firstOf(shares, claim.Accelerators)
	if !slices.Equal(shares, held.Shares) {
		chosen := r.exactly(claim, shares)
		if limit, short := shortOf(chosen.load, r.left); short || len(r.plan.Reserves) == mostDecisions {
			return Judgement{Verdict: Watts, Limit: limit}
		}
		delete(r.heldBack, claim.Gang)
		r.take(claim, chosen)
		return Judgement{}
	}
	r.places[claim.Gang] = s.shares(heard, kept, moved)
	return Judgement{Verdict: Possible}
}

// mayRoam reports whether the members that are held back may land on any nodes that they allow, given their shares.
func (o outlook) mayRoam(wide []state.Share) bool {
	beyond := func(c *cell) bool {
		return len(o.stocks[c.index].all) > 0 && !slices.ContainsFunc(wide, func(s state.Share) bool { return Pool{s.Feeder, s.Shadow}.covers(c) })
	}
	return !slices.ContainsFunc(o.survey.cells, beyond) && o.poweredAnywhere() && !o.strands(o.leeways(), o.survey.cells)
}

// poweredAnywhere reports whether every cap could power all that the gang still needs, on whichever nodes it may get.
// Its members then need no place, which might have lacked something else that they need.
func (o outlook) poweredAnywhere() bool {
	loose, free := o.loose(), 0
	for _, c := range o.survey.cells {
		free += o.offers(c, o.claim.PerNode)
	}
	o.spills = free < o.needs
	return !slices.ContainsFunc(o.survey.cells, func(c *cell) bool {
		return o.takes(c) > 0 && slices.ContainsFunc(c.limits, func(limit state.Cap) bool {
			count := min(o.needs+loose[limit], o.survey.open[limit])
			if o.spills {
				count = max(count, o.takes(c))
			}
			return site.Watts(count)*c.each > o.room(limit)
		})
	})
}

// usable returns how many of the accelerators that are pending for the gang in a cell it could have there, with their watts.
func (o outlook) usable(c *cell, pending int) int {
	if slices.ContainsFunc(c.limits, func(limit state.Cap) bool { return o.state.SpareUnder(limit) < 0 }) {
		return 0
	}
	offered := o.offers(c, o.claim.PerNode)
	for _, node := range c.nodes {
		if o.Alive(node.ID) {
			offered += o.arrivingOf(node, o.claim.Gang)
		}
	}
	return min(pending, offered)
}

// Places returns where the last plan lets a gang that is placing members have its accelerators, those that run included.
// Each share's node stands for all that are beneath the same caps.
func (p *Planner) Places(gang string) []state.Share { return p.places[gang] }
