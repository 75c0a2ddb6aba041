package level

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wiring"
)

// This file levels within the named limits above a feeder's nodes. Each of their pools has a lid: the highest
// level at which its nodes' limits fit their slices, with the jobs that compute now or are about to. A node is offered
// the lowest of the feeder's level and the lids above it. The survey counts its jobs as needing no
// more than that, so the feeder's level rises until the other nodes have what a full rack cannot take.

const (
	// warning is how long before a job computes its neighbours begin to make room. They
	// learn of it at their next renewal, and hand the watts back after their limits have fallen.
	warning = 100 * time.Millisecond
	// lidMargin is the part of a pool that is left for the rounding of the jobs' limits.
	lidMargin = 0.005
	// loanMargin is how many times what the borrowers need is asked of the lenders, so that the next need not wait.
	loanMargin = 1.5
	// relid is the time between two settings of the lids.
	relid = 20 * time.Millisecond
	// bindingMemoryS is the time constant with which it is forgotten that a pool held jobs back.
	// One that did so for less than leastBinding of that time is not reported.
	bindingMemoryS, leastBinding = 2, 0.1
)

// Limits is what the named limits above a node allow it. With no Pools they allow anything.
type Limits struct {
	// Pools is replaced, never changed. Slices has the node's slice of each, above its floor.
	Pools  []*lease.Pool
	Slices []site.Watts
	// Firm is what is left of each slice once the reserve of a redundant supply has been taken back.
	Firm []site.Watts
	// Pooled says that the node may lend and borrow. Otherwise it has the least of its slices.
	Pooled bool
}

// lid is the most that a node may be offered, for jobs that compute and for those that rest.
type lid struct{ level, rest float64 }

var noLid = lid{highest, highest}

func (l lid) min(m lid) lid { return lid{min(l.level, m.level), min(l.rest, m.rest)} }

// lower returns an offer under the lid.
func (l lid) lower(o Offer) Offer {
	level := float32(l.level)
	o.Level, o.Wide, o.Rest = min(o.Level, level), min(o.Wide, level), min(o.Rest, level, float32(l.rest))
	o.Spare = 0
	return o
}

// confinement is a member's place beneath the limits.
type confinement struct {
	// The Slices of Limits have only as much of the reserve as may be used, and lendable have all of it.
	Limits
	lendable []site.Watts
	lid      lid
	// Its limits cost base, and its stretches of lids.computing and lids.lent.
	base            float64
	computing, lent [2]int
	// It is expected to need so much under its lid, and need not lend what is under keep.
	needs, keep float64
}

func (c *confinement) binds() bool { return len(c.Pools) > 0 && c.lid != noLid }

// A segment is what one job's limits cost between two levels.
type segment struct{ slope, from, to float64 }

func cost(segments []segment, level float64) (watts float64) {
	for _, s := range segments {
		if level > s.from {
			watts += s.slope * (min(level, s.to) - s.from)
		}
	}
	return watts
}

// lids is what a feeder knows of the pools above its nodes.
type lids struct {
	pools  map[*lease.Pool]*poolLid
	order  []*poolLid // the smallest first
	sorted bool       // order and the pools' members are as the nodes last said

	computing, lent []segment // of all members
	gathered        []segment // of the pool at hand
	pooled          []int
	member          member
	offer           Offer
	set             mono.Time
	// reserveUsed is the part of the reserve that may be used: see reserve.go.
	reserveUsed float64
}

type poolLid struct {
	*lease.Pool
	seats []seat
	// cut is the level to which it holds jobs back in this round, if that is under highest.
	cut     float64
	binding Binding
}

// seat is a member, and which of its slices is meant.
type seat struct{ member, slice int }

// Binding has the part of the last seconds in which a pool held jobs back, and the mean level that it allowed then.
type Binding struct {
	Pool  wiring.PoolID `wire:"1"`
	Part  float32       `wire:"2"`
	Level float32       `wire:"3"`
}

// Bindings returns those of the pools that have lately held jobs back.
func (f *Feeder) Bindings() (bindings []Binding) {
	for _, p := range f.lids.order {
		if p.binding.Part >= leastBinding {
			bindings = append(bindings, p.binding)
		}
	}
	return bindings
}

// record keeps what a request's books say of the limits. A node that cannot borrow needs no neighbour's word for its lid.
func (t *lids) record(now mono.Time, nodes []member, i int, told *Limits, offer *Offer) {
	c := &nodes[i].confinement
	if !slices.Equal(c.Pools, told.Pools) {
		t.sorted, c.lid = false, noLid
	}
	c.Limits = Limits{told.Pools, c.Slices, append(c.Firm[:0], told.Firm...), told.Pooled}
	c.lendable = append(c.lendable[:0], told.Slices...)
	c.ration(t.reserveUsed)
	if len(c.Pools) > 0 && !c.Pooled {
		t.computing, t.lent = t.computing[:0], t.lent[:0]
		t.weigh(now, &nodes[i], offer)
		c.lid, _ = t.fit(nodes, []int{i}, slices.Min(c.Slices), offer)
	}
}

// confined returns a member and the offer as the survey is to see them. They are valid until the next call.
func (t *lids) confined(m *member, offer *Offer) (*member, *Offer) {
	if !m.binds() {
		return m, offer
	}
	claims := append(t.member.demand.Claims[:0], m.demand.Claims...)
	t.member, t.offer = *m, m.lid.lower(*offer)
	for i := range claims {
		c := &claims[i]
		c.Need = min(c.Need, max(site.Watts(c.partAt(float32(m.lid.level))*float64(m.hw.Peak)), m.hw.Floor))
	}
	t.member.demand.Claims = claims
	return &t.member, &t.offer
}

// confine sets each member's lid, if that is due.
func (t *lids) confine(now mono.Time, nodes []member, offer *Offer) {
	if t.sorted && (len(t.order) == 0 || now.Sub(t.set) < relid) {
		return
	}
	if !t.sorted {
		t.sort(nodes)
	}
	gain := weight(min(now.Sub(t.set), silence).Seconds(), bindingMemoryS)
	t.set, t.computing, t.lent = now, t.computing[:0], t.lent[:0]
	for _, p := range t.order {
		p.cut = highest
	}
	for i := range nodes {
		m := &nodes[i]
		if len(m.Pools) == 0 {
			continue
		}
		m.ration(t.reserveUsed)
		t.weigh(now, m, offer)
		if !m.Pooled {
			least := slices.Min(m.Slices)
			t.impose(t.pools[m.Pools[slices.Index(m.Slices, least)]], nodes, []int{i}, least, offer)
		}
	}
	for _, p := range t.order {
		t.share(p, nodes, offer)
		p.remember(gain)
	}
	for i := range nodes {
		if m := &nodes[i]; len(m.Pools) > 0 {
			level := min(float64(max(offer.Level, offer.Wide)), m.lid.level)
			m.needs = m.base + cost(t.computing[m.computing[0]:m.computing[1]], level) + cost(t.lent[m.lent[0]:m.lent[1]], min(float64(offer.Rest), m.lid.rest, level))
			m.keep = float64(slices.Min(m.Slices))
		}
	}
	for _, p := range t.order {
		p.raiseLoans(nodes)
	}
}

// raiseLoans has each lender give up the same part of what it does not need, so that the borrowers have enough.
func (p *poolLid) raiseLoans(nodes []member) {
	var wanted, unused float64
	for _, s := range p.seats {
		if m := &nodes[s.member]; m.Pooled {
			over := m.needs - float64(m.Slices[s.slice])
			wanted, unused = wanted+max(over, 0), unused+max(-over, 0)
		}
	}
	asked := loanMargin * wanted
	if wanted > 0 { // No loan is made until that much is unused.
		asked += float64(p.Withheld())
	}
	part := min(asked/max(unused, 1), 1)
	for _, s := range p.seats {
		if m := &nodes[s.member]; m.Pooled {
			m.keep = min(m.keep, mix(float64(m.Slices[s.slice]), m.needs, part))
		}
	}
}

// Keep returns how much of its slices a node that has just been served need not lend.
func (f *Feeder) Keep(node site.NodeID) site.Watts {
	return site.Watts(max(f.nodes[f.index[node]].keep, 0))
}

// share sets the lid of a pool's nodes that lend and borrow.
//
// What is withheld for silent nodes comes out of the loans, so a node is left its own slice, as far as the pool has it.
// But protected jobs are slowed last. While one gains by borrowing, the others give up their own slices for it.
func (t *lids) share(p *poolLid, nodes []member, offer *Offer) {
	var watts site.Watts
	t.pooled = t.pooled[:0]
	for _, s := range p.seats {
		if m := &nodes[s.member]; m.Pooled {
			t.pooled, watts = append(t.pooled, s.member), watts+m.Slices[s.slice]
		}
	}
	if len(t.pooled) == 0 {
		return
	}
	t.impose(p, nodes, t.pooled, watts, offer)
	if p.Withheld() == 0 {
		return
	}
	lending, _ := t.fit(nodes, t.pooled, watts-p.Withheld(), offer)
	if t.protectedGain(p, nodes, lending, offer) {
		t.impose(p, nodes, t.pooled, watts-p.Withheld(), offer)
		return
	}
	for _, s := range p.seats {
		if m := &nodes[s.member]; m.Pooled && lending != noLid {
			own, cuts := t.fit(nodes, []int{s.member}, m.Slices[s.slice], offer)
			if own.level < lending.level {
				own = lending
			}
			m.lid = m.lid.min(own)
			if cuts && own.level < float64(offer.Level) {
				p.cut = min(p.cut, own.level)
			}
		}
	}
}

// protectedGain reports whether some protected job of a pool has more under a lid than its node's own slice would give it.
func (t *lids) protectedGain(p *poolLid, nodes []member, lending lid, offer *Offer) bool {
	return slices.ContainsFunc(p.seats, func(s seat) bool {
		m := &nodes[s.member]
		if !m.Pooled || !slices.ContainsFunc(m.demand.Claims, func(c Claim) bool { return c.Protected }) {
			return false
		}
		own, _ := t.fit(nodes, []int{s.member}, m.Slices[s.slice], offer)
		return SlowsProtected(float32(own.level)) && own.level < lending.level
	})
}

// impose keeps some members within watts, on behalf of a pool.
func (t *lids) impose(p *poolLid, nodes []member, members []int, watts site.Watts, offer *Offer) {
	fitting, cuts := t.fit(nodes, members, watts, offer)
	for _, i := range members {
		nodes[i].lid = nodes[i].lid.min(fitting)
	}
	if cuts {
		p.cut = min(p.cut, fitting.level)
	}
}

func (p *poolLid) remember(gain float64) {
	part := float64(p.binding.Part) * (1 - gain)
	if p.cut < highest && gain > 0 {
		part += gain
		p.binding.Level = float32(mix(float64(p.binding.Level), p.cut, gain/part))
	}
	p.binding.Part = float32(part)
}

// fit returns the highest lid under which some members cost no more than watts, and whether that holds a job under the offer.
func (t *lids) fit(nodes []member, members []int, watts site.Watts, offer *Offer) (l lid, cuts bool) {
	room := float64(watts) * (1 - lidMargin)
	t.gathered = t.gathered[:0]
	for _, i := range members {
		m := &nodes[i]
		room -= m.base
		t.gather(t.computing[m.computing[0]:m.computing[1]], m.lid.level)
	}
	wanted := float64(max(offer.Level, offer.Wide))
	l.level = t.highestFor(room)
	if room <= 0 && l.level < highest { // or a limit could be rounded up from the floor
		l.level -= coarsestStep
	}
	left, cuts := room-cost(t.gathered, min(l.level, wanted)), l.level < wanted && l.level < highest

	t.gathered = t.gathered[:0]
	for _, i := range members {
		m := &nodes[i]
		t.gather(t.lent[m.lent[0]:m.lent[1]], min(m.lid.level, m.lid.rest))
	}
	l.rest = t.highestFor(left)
	return l, cuts
}

// gather adds the parts of some segments that are under a level.
func (t *lids) gather(segments []segment, level float64) {
	for _, s := range segments {
		if to := min(s.to, level); to > s.from {
			t.gathered = append(t.gathered, segment{s.slope, s.from, to})
		}
	}
}

// highestFor returns the highest level at which the gathered segments cost no more than watts.
func (t *lids) highestFor(watts float64) float64 {
	if len(t.gathered) < knots/4 {
		return highestWithin(max(watts, 0), func(level float64) float64 { return cost(t.gathered, level) })
	}
	var g gauge
	for _, s := range t.gathered {
		g.add(s.slope, s.from, s.to)
	}
	sum := total(&g)
	return sum.fill(max(watts, 0))
}

// sort finds the pools above the members.
func (t *lids) sort(nodes []member) {
	old := t.pools
	t.pools, t.order, t.sorted = map[*lease.Pool]*poolLid{}, t.order[:0], true
	for i := range nodes {
		for k, pool := range nodes[i].Pools {
			p := t.pools[pool]
			if p == nil {
				p = &poolLid{Pool: pool, binding: Binding{Pool: pool.ID}}
				if old[pool] != nil {
					p.binding = old[pool].binding
				}
				t.pools[pool], t.order = p, append(t.order, p)
			}
			p.seats = append(p.seats, seat{i, k})
		}
	}
	slices.SortStableFunc(t.order, func(a, b *poolLid) int { return len(a.seats) - len(b.seats) })
}

// weigh lifts a member's lid, and enters what its limits will cost at each level.
func (t *lids) weigh(now mono.Time, m *member, offer *Offer) {
	hw, d := &m.hw, &m.demand
	age, idle := now.Sub(m.heard), hw.Accelerators
	ahead, first, firstLent := Span{age, age + warning}, len(t.computing), len(t.lent)
	for i := 0; d.Leased > 0 && i < len(d.Claims); i++ {
		b := bid{Claim: &d.Claims[i], hw: hw, bonus: d.Claims[i].bonus()}
		idle -= b.Accelerators
		resting, _ := b.Claim.resting(b.ComputeLimit(offer, hw), offer, hw)
		slope := float64(b.Accelerators) * (1 + hw.Overshoot) * float64(1+b.Skew) * float64(hw.Peak) * b.gain()
		rest, top := b.level(min(max(b.Rest, resting), b.top())), b.level(b.top())
		if b.Hold.part(ahead) > 0 || b.Raised && age < lease.Renewal && b.Hold.Until > age {
			t.computing = append(t.computing, segment{slope, b.level(0), top})
		} else {
			t.computing, t.lent = append(t.computing, segment{slope, b.level(0), rest}), append(t.lent, segment{slope, rest, top})
		}
	}
	base := float64(idle) * float64(max(d.IdleLimit-hw.Floor, 0)) * (1 + hw.Overshoot)
	present := base + cost(t.computing[first:], float64(min(d.Level, offer.Level)))
	relief := d.Cover.Planned().relief(present, float64(hw.NodeFloor()))
	m.lid, m.base = noLid, base+float64(d.Excess)-relief
	m.computing, m.lent = [2]int{first, len(t.computing)}, [2]int{firstLent, len(t.lent)}
}
