package reserve

import (
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A scheduler spreads small members over nodes that a large one needs whole. Two members of 4 may land on two nodes
// of 8, and leave neither to a member of 8. So a gang whose members are on their way can cost others more than it has reserved.
// Nothing moves a member that has been kept to some nodes, so neither of two such gangs may be able to take what the other needs.

// landsWithin is how long that lasts. Members that take longer lack something else, such as a volume, and may never land.
const landsWithin = 15 * time.Second

// A landing is the sizes of a gang's members, the nodes that they may get, and when they were last given a place.
type landing struct {
	sizes   []int
	allowed NodeSet
	since   site.Time
	// guessed says that another leader reserved for the gang, so that its sizes are the worst that it could have.
	guessed bool
}

// guessLandings takes the reservations that a new leader finds.
func (p *Planner) guessLandings(now site.Time, s *state.State) {
	p.landings = map[string]landing{}
	for held := range s.Reservations("") {
		if count := state.CountOf(held.Pending); count > 0 {
			p.landings[held.Gang] = landing{sizes: []int{count, 1}, since: now, guessed: true}
		}
	}
}

// noteLanding takes a claim whose reservation is being planned.
func (r *round) noteLanding(claim *Claim) {
	l := r.landings[claim.Gang]
	if claim.PerNode > 0 && !claim.Started {
		l.sizes, l.guessed = append(claim.Members.falling(), claim.PerNode), false
	}
	if !claim.Started || claim.Placing > 0 {
		l.allowed = claim.Allowed
	}
	l.since = r.now
	r.landings[claim.Gang] = l
}

// expect notes the shares to which a gang's members are on their way.
func (r *round) expect(gang string, pending []state.Share) {
	if l := r.landings[gang]; len(pending) > 0 && len(l.sizes) > 0 && r.now.Sub(l.since).Abs() < landsWithin {
		r.survey.expected[gang] = pending
	} else {
		delete(r.survey.expected, gang)
	}
}

// A spoilage is what other gangs may cost a gang beyond the accelerators that are promised in a region.
type spoilage struct {
	// byCell and byPool have what their members may cost beyond their size, by the cell or else the pool of their shares.
	byCell division
	byPool map[Pool]int
	// roaming are the shares that may land in several cells.
	roaming []roamer
}

// A roamer is such a share, with the nodes that it may get and all that it may cost.
type roamer struct {
	Pool
	stocks []stock
	cost   int
}

// spoilt returns the spoilage for this gang.
func (o outlook) spoilt() spoilage {
	found := spoilage{byCell: make(division, len(o.survey.cells)), byPool: map[Pool]int{}}
	for gang, shares := range o.survey.expected {
		l := o.landings[gang]
		if gang == o.claim.Gang || o.empty || l.guessed && !o.claim.Divisible {
			continue
		}
		for _, share := range shares {
			more := 0
			for _, size := range l.sizes {
				more = max(more, (share.Count+size-1)/size*roundUp(size, o.claim.PerNode)-share.Count)
			}
			if c := o.survey.of[share.Node]; c != nil {
				found.byCell[c.index] += more
				continue
			}
			pool := Pool{share.Feeder, share.Shadow}
			found.byPool[pool] += more
			if o.claim.Divisible && len(o.heldBack[gang]) == 0 {
				found.roaming = append(found.roaming, roamer{pool, o.stocksOf(l.allowed), share.Count + more})
			}
		}
	}
	return found
}

func roundUp(count, unit int) int { return (count + max(unit, 1) - 1) / max(unit, 1) * max(unit, 1) }

// covers reports whether a share of this pool may land in a cell.
func (p Pool) covers(c *cell) bool { return p.Feeder == state.WholeSite || p == c.Pool }

// region is that of the cell alone.
func (c *cell) region() region { return region{c.Pool, []*cell{c}, true} }

// roams returns what the shares that are wider than a region may cost there.
func (s spoilage) roams(in region) (count int) {
	for _, r := range s.roaming {
		reaches := func(c *cell) bool { return r.covers(c) && len(r.stocks[c.index].all) > 0 }
		if (in.rack || r.Pool != in.Pool) && slices.ContainsFunc(in.cells, reaches) {
			count += r.cost
		}
	}
	return count
}

// A leeway is the most accelerators that a gang may take in a region, if another that is kept there is still to find its nodes.
type leeway struct {
	region
	count int
}

// leeways returns those that the gangs which are on their way leave to this one.
func (o outlook) leeways() (all []leeway) {
	if o.empty || !o.claim.Divisible {
		return nil
	}
	type kind struct {
		perNode int
		allowed NodeSet
	}
	kept := map[kind]map[state.Share]bool{}
	for gang, shares := range o.survey.expected {
		l := o.landings[gang]
		k := kind{slices.Max(l.sizes), l.allowed}
		for _, share := range shares {
			if gang == o.claim.Gang || share.Feeder == state.WholeSite {
				continue
			}
			if kept[k] == nil {
				kept[k] = map[state.Share]bool{}
			}
			kept[k][state.Share{Feeder: share.Feeder, Shadow: share.Shadow, Node: share.Node}] = true
		}
	}
	for k, shares := range kept {
		other := outlook{round: o.round, claim: &Claim{Gang: o.claim.Gang, PerNode: k.perNode, Divisible: true}, stocks: o.stocksOf(k.allowed)}
		spoilt := other.spoilt()
		for share := range shares {
			in := o.survey.regionOf(share)
			spare, count := other.unpromised(in, spoilt), math.MaxInt
			for _, size := range append(o.claim.Members.falling(), max(o.claim.PerNode, 1)) {
				count = min(count, spare/roundUp(size, k.perNode)*size)
			}
			all = append(all, leeway{in, count})
		}
	}
	return all
}

// regionOf returns the cell or else the pool to which a share is kept.
func (s *survey) regionOf(share state.Share) region {
	if c := s.of[share.Node]; c != nil {
		return c.region()
	}
	for _, in := range s.pools {
		if in.Pool == (Pool{share.Feeder, share.Shadow}) {
			return in
		}
	}
	return region{}
}

// strands reports whether the gang could take the nodes that another is kept to, if it may land anywhere in some cells.
func (o outlook) strands(leeways []leeway, cells []*cell) bool {
	return slices.ContainsFunc(leeways, func(l leeway) bool {
		takes := 0
		for _, c := range l.cells {
			if slices.Contains(cells, c) {
				takes += o.takes(c)
			}
		}
		return min(takes, o.needs) > l.count
	})
}

// awaitsOnlyLandings reports whether a gang could start if no members were on their way. Those behind it must then wait too,
// or each would renew its wait. That takes a second search, so only the first gang in a round is asked.
func (r *round) awaitsOnlyLandings(claim *Claim) bool {
	s := r.survey
	if r.triedLandings || s == nil || len(s.expected) == 0 {
		return false
	}
	r.triedLandings = true
	expected, waiting := s.expected, s.waiting
	s.expected, s.waiting = nil, map[shape]outcome{}
	chosen, possible := r.choose(claim)
	s.expected, s.waiting = expected, waiting
	return possible && !chosen.later && !chosen.curtailed
}
