package level

import (
	"cmp"
	"iter"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A market moves watts to the jobs that do the most work with them. With m the
// speed that a job gains for a watt, and the price the mean of m over the jobs
// that could take more or less:
//
//	d shift / dt = shiftGain × (trust × (m − price) − doubt × shift)
//
// The shifts travel in the claims, so an allocator that takes over loses nothing.
// A gang's members each learn its speed for themselves; here they are averaged, so
// that all get one shift.
type market struct {
	held  mono.Time
	index map[site.JobID]int
	jobs  []bidder
	kinds map[kind]evidence
	// drawBound is the part of the time in which the draw sets the level, and not the grants.
	drawBound float64
	price     float64
}

// bidder is the sum of one job's claims, each weighted by its accelerators.
type bidder struct {
	accelerators, shift, gain, cost, trust, speed, need, floor float64
	steeper, sure                                              float64
	kind                                                       kind
	// static is its speed under a static cap, and least is the speed from which it gives up no more watts.
	static, least float64
}

// due reports whether it is time to hold the market again.
func (m *market) due(now mono.Time) bool { return now.Sub(m.held) >= priceEvery }

// hold sets the price, and moves each job's shift by one step of priceEvery.
func (m *market) hold(now mono.Time, nodes iter.Seq[*member], offer *Offer) {
	m.held = now
	fair := m.gather(nodes, offer.Mean)
	mean := float64(offer.Mean)

	m.pool()
	var price, traded, speeds, all float64
	for i := range m.jobs {
		j := &m.jobs[i]
		n := j.accelerators
		j.shift, j.speed, j.floor, j.gain = j.shift/n, j.speed/n, j.floor/n, j.gain/j.cost
		speeds, all = speeds+n*j.speed, all+n
		j.least = max(fair, j.static/n-mostYielded)
		if level := mean + j.shift; level > j.floor && level < j.need && (j.speed > j.least || level > float64(offer.Static)+0.01) {
			say := j.trust + 0.02*n
			price, traded = price+say*j.gain, traded+say
		}
	}
	if traded == 0 {
		return
	}
	price /= traded
	m.price = price
	for i := range m.jobs {
		j := &m.jobs[i]
		// A job on several feeders moves at the lowest of their shifts, which must therefore stay close.
		elsewhere := max(1-j.accelerators/float64(j.kind.size), 0)
		doubt := (shiftDoubt + priceDoubt*price) * (1 + splitDoubt*elsewhere)
		level, pull := mean+j.shift, max(j.trust/j.accelerators*(j.gain-price)-doubt*j.shift, -1)
		// No job goes under the static limit unless it stays faster than the mean job would be there,
		// and within mostYielded of its own speed there.
		underStatic := min(j.least-j.speed, float64(offer.Static)-level)
		// On a dense site that limit is near the floor, and protects nobody. A job whose gain is judged too low would
		// sink until its limit hid its edges, and so never learn better. So one that lags far keeps the feeder's level.
		lagging := min(speeds/all-mostLag-j.speed, -j.shift)
		pull = min(max(pull, 10*underStatic, 10*lagging), 1)
		// A job that is well past its range has nothing more to gain or give.
		if level > j.need+0.1 {
			pull = min(pull, 0)
		} else if level < j.floor {
			pull = max(pull, 0)
		}
		j.shift = min(max(j.shift+shiftGain*pull*priceEvery.Seconds(), -MostShift), MostShift)
	}
}

// noteBound takes whether the draw sets the level now, with a weight from 0 to 1.
func (m *market) noteBound(byDraw bool, weight float64) {
	if m.drawBound *= 1 - weight; byDraw {
		m.drawBound += weight
	}
}

// gather sums the claims by job, and returns the jobs' mean speed under a static limit.
func (m *market) gather(nodes iter.Seq[*member], mean float32) (fair float64) {
	if m.index == nil {
		m.index = map[site.JobID]int{}
	}
	clear(m.index)
	m.jobs = m.jobs[:0]
	var all float64
	for node := range nodes {
		hw := &node.hw
		for k := range node.demand.Claims {
			c := &node.demand.Claims[k]
			cost := mix(float64(c.Worth.Hold), float64(c.Worth.Draw), m.drawBound)
			if c.Accelerators == 0 || cost <= 0 || c.Protected {
				continue
			}
			at, known := m.index[c.Job]
			if !known {
				at, m.jobs = len(m.jobs), append(m.jobs, bidder{kind: kindOf(c)})
				m.index[c.Job] = at
			}
			j, n := &m.jobs[at], float64(c.Accelerators)
			j.accelerators += n
			j.shift += n * float64(c.Shift)
			// A member whose limit does not bite may only be waiting for one whose limit does.
			need, say := float64(c.Need)/float64(hw.Peak), n
			if need < min(float64(mean+c.Shift)+0.1, 1) {
				say /= 100
			}
			j.gain += say * float64(c.Worth.Gain)
			j.cost += say * cost
			j.trust += n * float64(c.Worth.Trust)
			j.steeper += n * float64(cmp.Or(c.Worth.Steeper, 1))
			j.sure += n * float64(c.Worth.Sure)
			j.speed += n * float64(c.Worth.Speed)
			j.static += n * float64(c.Worth.Static)
			j.need = max(j.need, need)
			j.floor += n * float64(hw.Floor) / float64(hw.Peak)
			fair, all = fair+n*float64(c.Worth.Static), all+n
		}
	}
	return fair / max(all, 1)
}

// shift gives each claim its job's shift, and appends those that have changed to into.
//
// A node that rests on its allocation gives all its jobs one limit, so their shifts are then 0. With nothing to answer
// them they would drift to their bounds, and the draw would jump by all of that when the nodes could borrow again.
func (m *market) shift(into []Shift, claims []Claim, resting bool) []Shift {
	for i := range claims {
		c := &claims[i]
		by := c.Shift
		switch at, known := m.index[c.Job]; {
		case resting:
			by = 0
		case known:
			by = float32(m.jobs[at].shift)
		}
		if by != c.Shift {
			c.Shift, into = by, append(into, Shift{c.Job, by})
		}
	}
	return into
}
