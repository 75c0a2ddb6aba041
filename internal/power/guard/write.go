package guard

import (
	"iter"
	"math/bits"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// write starts the writes that bring the cards toward the order, most urgent
// first: lower limits, then least draws, then higher limits. Unless a node's writes go
// side by side, they go one at a time, so it stops at the first that blocks; the rest are worked out
// afresh when that returns, from whatever the order is by then.
func (g *Guard) write(now mono.Time) {
	g.waiting = false
	// Nothing may stay above the ceiling. It binds only if the order exceeds its
	// own budget, or a bad accelerator is using watts meant for the others.
	ceiling := g.highest(g.hw.Peak, false)
	var astray site.Slots
	for i := range g.cards {
		if !g.cards[i].asOrdered(ceiling) {
			astray |= 1 << i
		}
	}
	g.lower(now, astray, ceiling, false)
	g.lower(now, astray, ceiling, true)
	for i, c := range g.inTurn(now, astray) {
		if c.least != c.wantLeast {
			g.offer(now, Call{Accelerator: i, Op: SetLeast, Watts: c.wantLeast})
		}
	}
	g.raise(now, astray, ceiling)
}

// lower lowers the limits of either the sound cards or the bad ones.
func (g *Guard) lower(now mono.Time, astray site.Slots, ceiling site.Watts, bad bool) {
	for i, c := range g.inTurn(now, astray) {
		if c.bad() != bad {
			continue
		}
		target := c.want
		if !bad {
			target = min(target, ceiling)
		}
		if target < max(c.limit, c.lag.last()) || c.unsure {
			g.offer(now, Call{Accelerator: i, Op: SetLimit, Watts: min(target, c.limit)})
		}
	}
}

func (g *Guard) raise(now mono.Time, astray site.Slots, ceiling site.Watts) {
	var low site.Slots
	for i, c := range g.inTurn(now, astray) {
		if min(c.want, ceiling) > c.limit {
			low |= 1 << i
		}
	}
	if low == 0 || g.waiting {
		return
	}
	// Raises that do not all fit stop at one level, since a gang moves at the
	// speed of its slowest member. If writes are dear and more watts are about to
	// come free, they wait instead, and so take one write each.
	level := g.highest(ceiling, true)
	patient := false
	for i := 0; g.timing.usual > cheapWrite && !patient && i < len(g.cards); i++ {
		patient = g.cards[i].falls > 0
	}
	for i, c := range g.inTurn(now, low) {
		whole := min(c.want, ceiling)
		if target := c.lag.distinct(min(whole, level)); target > c.limit && !c.bad() && (level >= whole || !patient) {
			g.offer(now, Call{Accelerator: i, Op: SetLimit, Watts: target})
		}
	}
}

// inTurn yields some cards, beginning after the one last written, so that a stream
// of orders starves none. It stops once a write is waiting for one that blocks.
func (g *Guard) inTurn(now mono.Time, slots site.Slots) iter.Seq2[int, *card] {
	return func(yield func(int, *card) bool) {
		turn := g.turn
		for left := bits.RotateLeft64(uint64(slots), -turn); left != 0 && (!g.waiting || now >= g.free); left &= left - 1 {
			if i := (turn + bits.TrailingZeros64(left)) & 63; !yield(i, &g.cards[i]) {
				return
			}
		}
	}
}

// offer starts a write if its card and the node are free for one.
func (g *Guard) offer(now mono.Time, call Call) {
	c := &g.cards[call.Accelerator]
	if !c.ready(now, call.Op) {
		return
	}
	if now < g.free {
		g.waiting = true
		return
	}
	// A write that would still block when the flooring is due would delay it. But only a write can
	// show that writes have become quicker, so in the end the card gets its floor, which delays nothing.
	if floor := (Call{Accelerator: call.Accelerator, Op: SetLimit, Watts: g.hw.Floor}); call != floor && !g.roomToWrite(now) {
		if g.starved == 0 {
			g.starved = now
		}
		if now.Sub(g.starved) < retimeAfter {
			g.waiting = true
			return
		}
		call, g.timing.doubted = floor, true
	}
	c.timed, g.starved = g.free == 0, 0
	g.turn = call.Accelerator + 1
	if !g.timing.parallel {
		g.free = now.Add(g.timing.late())
	}
	g.start(now, call)
}

// roomToWrite reports whether a write that began now would be over before the flooring is due.
func (g *Guard) roomToWrite(now mono.Time) bool { return now.Add(g.timing.usual) <= g.cut }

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

// WriteSideBySide has the guard write to every card at once from now on, where it would write to one after another.
// That is N times as quick on a driver that locks each card by itself. On any other, an urgent lowering would queue behind raises
// that have begun, so it is off until calibration has timed both ways: see journal/writes-side-by-side.md.
func (g *Guard) WriteSideBySide() { g.timing.parallel, g.free = true, 0 }
