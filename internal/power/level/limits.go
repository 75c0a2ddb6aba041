package level

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/wiring"
	"splay/internal/power/lease"
)

// This file levels within the named limits beneath a feeder. Each has a ceiling: the highest level
// at which its nodes' limits fit it, with the jobs that compute now or are about to. A node is offered
// the lowest of the feeder's level and the ceilings above it. The survey counts its jobs as needing
// no more than that, so the feeder's level rises until the other nodes have what a full rack cannot take.

const (
	// warning is how long before a job computes its neighbours begin to make room. They
	// learn of it at their next renewal, and hand the watts back after their limits have fallen.
	warning = 150 * time.Millisecond
	// limitMargin is the part of a limit's allowance that is left for the rounding of the jobs' limits,
	// and overdueMargin the part of its nodes' range that is left as well while a recount waits for it.
	limitMargin, overdueMargin = 0.01, 0.04
	// heldMemoryS is the time constant with which it is forgotten that a limit held jobs back.
	heldMemoryS = 4
)

// ceiling is the most that a node may be offered, for jobs that compute and for those that rest.
type ceiling struct {
	level, rest float64
	binds       bool // it is lower than some job could use
}

// lower returns an offer under the ceiling.
func (c *ceiling) lower(o Offer) Offer {
	level := float32(c.level)
	if level < max(o.Level, o.Wide) {
		o.Line = 0 // An allocator that takes over must not start the whole feeder from this node's level.
	}
	o.Level, o.Wide, o.Rest = min(o.Level, level), min(o.Wide, level), min(o.Rest, level, float32(c.rest))
	o.Spare = 0
	return o
}

// confined returns a member and the offer as the survey is to see them. They are valid until the next call.
func (t *tree) confined(m *member, offer *Offer) (*member, *Offer) {
	if !m.ceiling.binds {
		return m, offer
	}
	claims := append(t.member.demand.Claims[:0], m.demand.Claims...)
	t.member, t.offer = *m, m.ceiling.lower(*offer)
	for i := range claims {
		c := &claims[i]
		c.Need = min(c.Need, max(site.Watts((m.ceiling.level+c.bonus())*float64(m.hw.Peak)), m.hw.Floor))
	}
	t.member.demand.Claims = claims
	return &t.member, &t.offer
}

// A segment is what one job's limits cost between two levels.
type segment struct{ slope, from, to float64 }

func (s segment) watts(level float64) float64 { return s.slope * max(min(level, s.to)-s.from, 0) }

// tree is what a feeder knows of the limits beneath it.
type tree struct {
	limits map[wiring.ID]*limit
	order  []*limit // the deepest first
	sorted bool     // order and the limits' members are as the nodes' paths

	loads          []load    // by member
	segments, lent []segment // of all members
	own            []segment // of the limit at hand
	member         member
	offer          Offer
}

type limit struct {
	*lease.Limit
	depth   int
	members []int
	// held is the part of the last seconds in which it held jobs back, and level is its mean ceiling then.
	held, level float64
}

// load is a member's cost: base, and its stretches of tree.segments and tree.lent.
type load struct {
	base, span     float64
	segments, lent [2]int
}

// confine sets each member's ceiling.
func (t *tree) confine(now mono.Time, nodes []member, offer *Offer, elapsed float64, overdue bool) {
	if !t.sorted {
		t.sort(nodes)
	}
	if len(t.order) == 0 {
		return
	}
	t.loads, t.segments, t.lent = t.loads[:0], t.segments[:0], t.lent[:0]
	for i := range nodes {
		t.weigh(now, &nodes[i], offer)
	}
	for _, l := range t.order {
		watts := float64(l.Watts) * (1 - limitMargin)
		for _, i := range l.members {
			if watts -= t.loads[i].base; overdue {
				watts -= overdueMargin * t.loads[i].span
			}
		}
		t.gather(l, nodes, false)
		wanted := float64(max(offer.Level, offer.Wide))
		level := highestFor(t.own, watts)
		if watts <= 0 && level < highest { // or a limit could be rounded up from the floor, and a recount would wait for those watts for ever
			level -= coarsestStep
		}
		left, cut := watts-cost(t.own, min(level, wanted)), cost(t.own, wanted) > max(watts, 0)
		t.gather(l, nodes, true)
		rest := highestFor(t.own, left)
		for _, i := range l.members {
			c := &nodes[i].ceiling
			c.level, c.rest = min(c.level, level), min(c.rest, rest)
			c.binds = min(c.level, c.rest) < highest
		}
		gain := weight(elapsed, heldMemoryS)
		if l.held *= 1 - gain; cut {
			l.held += gain
			l.level = mix(l.level, level, gain/l.held)
		}
	}
}

// sort finds the limits above the members.
func (t *tree) sort(nodes []member) {
	old := t.limits
	t.limits, t.order, t.sorted = nil, t.order[:0], true
	for i := range nodes {
		nodes[i].ceiling = ceiling{}
		for height, above := range nodes[i].path {
			if t.limits == nil {
				t.limits = map[wiring.ID]*limit{}
			}
			l := t.limits[above.ID]
			if l == nil {
				l = cmp.Or(old[above.ID], &limit{})
				l.Limit, l.depth, l.members = above, len(nodes[i].path)-height, l.members[:0]
				t.limits[above.ID], t.order = l, append(t.order, l)
			}
			l.members = append(l.members, i)
		}
	}
	slices.SortStableFunc(t.order, func(a, b *limit) int { return b.depth - a.depth })
}

// weigh lifts a member's ceiling, and enters what its limits will cost at each level.
func (t *tree) weigh(now mono.Time, m *member, offer *Offer) {
	hw, d := &m.hw, &m.demand
	m.ceiling = ceiling{level: highest, rest: highest}
	age, idle := now.Sub(m.heard), hw.Accelerators
	ahead, first, firstLent := Span{age, age + warning}, len(t.segments), len(t.lent)
	for i := 0; d.Leased > 0 && i < len(d.Claims); i++ {
		b := bid{Claim: &d.Claims[i], hw: hw, bonus: d.Claims[i].bonus()}
		idle -= b.Accelerators
		resting, _ := b.Claim.resting(b.ComputeLimit(offer, hw), offer, hw)
		slope := float64(b.Accelerators) * (1 + hw.Overshoot) * float64(1+b.Skew) * float64(hw.Peak)
		rest, top := b.level(min(max(b.Rest, resting), b.top())), b.level(b.top())
		if b.Hold.part(ahead) > 0 || b.Raised && age < lease.Renewal && b.Hold.Until > age {
			t.segments = append(t.segments, segment{slope, b.level(0), top})
		} else {
			t.segments, t.lent = append(t.segments, segment{slope, b.level(0), rest}), append(t.lent, segment{slope, rest, top})
		}
	}
	base := float64(idle) * float64(max(d.IdleLimit-hw.Floor, 0)) * (1 + hw.Overshoot)
	relief := d.Cover.Planned().relief(base+cost(t.segments[first:], float64(min(d.Level, offer.Level))), float64(hw.NodeFloor()))
	t.loads = append(t.loads, load{
		base: base + float64(d.Excess) - relief, span: float64(hw.NodePeak() - hw.NodeFloor()),
		segments: [2]int{first, len(t.segments)}, lent: [2]int{firstLent, len(t.lent)},
	})
}

// gather sets own to the segments beneath a limit, or to what may be lent there, as far as the limits beneath it allow.
func (t *tree) gather(l *limit, nodes []member, lent bool) {
	t.own = t.own[:0]
	for _, i := range l.members {
		all, stretch, most := t.segments, t.loads[i].segments, nodes[i].ceiling.level
		if lent {
			all, stretch, most = t.lent, t.loads[i].lent, min(most, nodes[i].ceiling.rest)
		}
		for _, s := range all[stretch[0]:stretch[1]] {
			t.own = append(t.own, segment{s.slope, s.from, min(s.to, most)})
		}
	}
}

func cost(segments []segment, level float64) (watts float64) {
	for _, s := range segments {
		watts += s.watts(level)
	}
	return watts
}

// highestFor returns the highest level at which segments cost no more than watts.
func highestFor(segments []segment, watts float64) float64 {
	return highestWithin(max(watts, 0), func(level float64) float64 { return cost(segments, level) })
}

// Held returns the part of the last seconds in which a limit beneath the feeder held jobs back, and the mean level that it allowed then.
func (f *Feeder) Held(id wiring.ID) (part, level float64) {
	if l := f.tree.limits[id]; l != nil {
		return l.held, l.level
	}
	return 0, 0
}
