package guard

import (
	"cmp"
	"math"
	"slices"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/lease"
)

// An agent that is running lowers the node to its allocation itself, just before the guard would. So the guard
// falls back only for an agent that is dead or frozen, or on a node that has no allocation.

// Legacy is what a guard goes on doing without its agent.
type Legacy struct {
	Fallback lease.Fallback
	// Limits hold until Fallback.From, and Standing from then on.
	Limits, Standing []site.Watts
	// Least has the least draws of a sealed node, and is nil on any other.
	Least []site.Watts
	Fade  Fade `json:",omitzero"`
	// Lines take a sealed node's limits down from Standing.
	Lines []Line `json:",omitempty"`
	// Floored is as in that guard's Status. It holds only while that guard lives, so it is never stored.
	Floored site.Slots `json:"-"`
}

// Legacy returns what the guard does if no order follows, as far as that lasts.
func (g *Guard) Legacy() Legacy {
	legacy := Legacy{Fallback: g.fallback}
	for i := range g.cards {
		limit, least := g.unaidedWant(i)
		legacy.Limits, legacy.Standing = append(legacy.Limits, limit), append(legacy.Standing, cmp.Or(g.cards[i].standing, limit))
		if g.sealed && g.fallback.Allocation > 0 {
			legacy.Least = append(legacy.Least, least)
		}
	}
	if legacy.Least != nil {
		legacy.Fade = g.fading.Fade
		legacy.Fade.Widths = slices.Clone(legacy.Fade.Widths)
		legacy.Lines = g.lines
	}
	return legacy
}

// Inheritance returns what a sealed node's accelerators have at an instant, if they have followed the Legacy until then.
// It is nil unless the Legacy has a corridor's setting for every accelerator.
func (l *Legacy) Inheritance(now mono.Time, hw *site.Hardware) *corridor.Inheritance {
	for _, each := range [][]site.Watts{l.Limits, l.Standing, l.Least, l.Fade.Widths} {
		if len(each) != hw.Accelerators {
			return nil
		}
	}
	kept := &corridor.Inheritance{Window: l.Fade.Window, Spare: l.Fade.Spare, Widths: l.Fade.Widths}
	for i := range hw.Accelerators {
		standing := max(onLines(l.Lines, now, i, l.Standing[i]), hw.Floor)
		limit := max(min(l.Limits[i], standing), hw.Floor)
		kept.Limits = append(kept.Limits, limit)
		kept.Leasts = append(kept.Leasts, min(l.Least[i], limit))
		kept.Highest = append(kept.Highest, standing)
	}
	return kept
}

// fallBack lowers the limits under one ceiling, to fit the watts that the node keeps as its lease ends. A node with a bad
// accelerator goes to its floor and stays there, since nobody will hear what that one draws.
func (g *Guard) fallBack() {
	g.endAllowance()
	if slices.ContainsFunc(g.cards, func(c card) bool { return c.bad() }) {
		g.fallback = lease.Fallback{}
	}
	g.cut, g.budget = mono.Never, max(g.fallback.Kept, 0)
	if g.fallback.Allocation > 0 {
		g.rises = g.fallback.From
	}
	ceiling := g.hw.Floor
	if g.budget > 0 {
		ceiling = g.highest(g.hw.Peak, false)
	}
	for i := range g.cards {
		c := &g.cards[i]
		c.want = min(c.want, ceiling)
		if !g.sealed || g.fallback.Allocation == 0 {
			c.wantLeast = 0
		}
	}
}

// rise takes the node's allocation, now that its pledge has ended.
func (g *Guard) rise() {
	g.rises, g.budget = mono.Never, g.fallback.Allocation
	for i := range g.cards {
		c := &g.cards[i]
		c.want = cmp.Or(c.standing, c.want)
	}
	// A sealed node's standing limits may be of a higher allocation than it now has.
	ceiling := g.highest(g.hw.Peak, false)
	for i := range g.cards {
		g.cards[i].want = min(g.cards[i].want, ceiling)
	}
}

// Abandon falls back at once, and takes no further order. It is for when the agent is known to have gone.
func (g *Guard) Abandon(now mono.Time) {
	g.status.Seq = max(g.status.Seq, math.MaxUint64-1) // Only the order to floor the node is later.
	if g.cut != mono.Never {
		g.cut = now
	}
	g.Orphan(now)
	g.step(now, false)
}

// FallenBack reports whether the limits are known to be within the allocation, with no order running.
func (g *Guard) FallenBack() bool {
	return g.cut == mono.Never && g.status.Bad == 0 && g.status.Charged <= g.fallback.Allocation
}
