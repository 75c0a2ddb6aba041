package guard

import (
	"cmp"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// Permit says that an order takes a sealed node outside its part of the corridor, which other nodes make up for only until
// some instant. An agent that is running ends that itself, just before the guard would.
type Permit struct {
	// Ends is when the limits fall to Order.Standing, if they are above it, and the least draws become Least. It is 0 if there is no permit.
	Ends  mono.Time
	Least []site.Watts
}

// takePermit adopts the permit of an order that has been taken.
func (g *Guard) takePermit(permit *Permit) {
	g.permitted = mono.Never
	if permit.Ends == 0 || len(permit.Least) != len(g.cards) || !g.hw.Ballast {
		return
	}
	g.permitted = permit.Ends
	for i := range g.cards {
		g.cards[i].standingLeast = min(max(permit.Least[i], 0), g.hw.Peak)
	}
}

// afterPermit returns the limit and the least draw that a card is to have once any permit has ended.
func (g *Guard) afterPermit(c *card) (limit, least site.Watts) {
	if g.permitted == mono.Never {
		return c.want, c.wantLeast
	}
	return min(c.want, cmp.Or(c.standing, c.want)), c.standingLeast
}

func (g *Guard) endPermit() {
	for i := range g.cards {
		c := &g.cards[i]
		c.want, c.wantLeast = g.afterPermit(c)
	}
	g.permitted = mono.Never
}
