package guard

import (
	"splay/internal/mono"
	"splay/internal/site"
)

// write starts the writes that bring the cards toward the order, most urgent
// first: lower limits, then least draws, then higher limits. A node's writes go
// one at a time, so it stops at the first that blocks; the rest are worked out
// afresh when that returns, from whatever the order is by then.
func (g *Guard) write(now mono.Time) {
	g.waiting = false
	// Nothing may stay above the ceiling. It binds only if the order exceeds its
	// own budget, or a bad accelerator is using watts meant for the others.
	ceiling := g.highest(g.hw.Peak, false)
	g.lower(now, ceiling, false)
	g.lower(now, ceiling, true)
	for i, c := range g.inTurn {
		if c.least != c.wantLeast {
			g.offer(now, Call{i, SetLeast, c.wantLeast})
		}
	}
	g.raise(now, ceiling)
}

// lower lowers the limits of either the sound cards or the bad ones.
func (g *Guard) lower(now mono.Time, ceiling site.Watts, bad bool) {
	for i, c := range g.inTurn {
		if c.bad() != bad {
			continue
		}
		target := c.want
		if !bad {
			target = min(target, ceiling)
		}
		if target < c.limit || c.unsure {
			g.offer(now, Call{i, SetLimit, min(target, c.limit)})
		}
	}
}

func (g *Guard) raise(now mono.Time, ceiling site.Watts) {
	wanted, falling := false, false
	for i := range g.cards {
		c := &g.cards[i]
		wanted, falling = wanted || min(c.want, ceiling) > c.limit, falling || c.falls > 0
	}
	if !wanted || g.waiting {
		return
	}
	// Raises that do not all fit stop at one level, since a gang moves at the
	// speed of its slowest member. If writes are dear and more watts are about to
	// come free, they wait instead, and so take one write each.
	level := g.highest(ceiling, true)
	patient := falling && g.timing.usual > cheapWrite
	for i, c := range g.inTurn {
		whole := min(c.want, ceiling)
		if target := min(whole, level); target > c.limit && !c.bad() && (target == whole || !patient) {
			g.offer(now, Call{i, SetLimit, target})
		}
	}
}

// inTurn yields every card, beginning after the one last written, so that a
// stream of orders starves none.
func (g *Guard) inTurn(yield func(int, *card) bool) {
	for i, left := g.turn, len(g.cards); left > 0; i, left = i+1, left-1 {
		if i == len(g.cards) {
			i = 0
		}
		if !yield(i, &g.cards[i]) {
			return
		}
	}
}

// offer starts a write if its card and the node are free for one.
func (g *Guard) offer(now mono.Time, call Call) {
	c := &g.cards[call.Accelerator]
	if !c.ready(now, call.Op) {
		return
	}
	// A write that would still block when the flooring is due would delay it.
	flooring := call.Op == SetLimit && call.Watts == g.hw.Floor
	if now < g.free || !flooring && now.Add(g.timing.usual) > g.cut {
		g.waiting = true
		return
	}
	c.timed = g.free == 0
	g.free, g.turn = now.Add(g.timing.late()), call.Accelerator+1
	g.start(now, call)
}

// highest returns the highest level up to top at which the budget covers every
// accelerator, or the floor if there is none. Each counts as the lower of the
// level and its ordered limit, but as no less than its charge if it is bad or
// charged is set.
func (g *Guard) highest(top site.Watts, charged bool) site.Watts {
	low, high := g.hw.Floor, top
	for level := top; low < high; level = (low + high + 1) / 2 {
		var sum site.Watts
		for i := range g.cards {
			switch c := &g.cards[i]; {
			case c.bad():
				sum += c.charge()
			case charged:
				sum += max(c.charge(), min(c.want, level))
			default:
				sum += min(c.want, level)
			}
		}
		if g.aboveFloor(sum) <= g.budget {
			low = level
		} else {
			high = level - 1
		}
	}
	return low
}
