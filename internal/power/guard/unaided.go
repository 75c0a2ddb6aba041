package guard

import "splay/internal/base/site"

// Setting is an accelerator's limit and least draw.
type Setting struct{ Limit, Least site.Watts }

// takeUnaided takes [Order.Unaided]. An order that came too late has changed no least draw, so it has none to go back to.
func (g *Guard) takeUnaided(order *Order) {
	g.unaided = g.unaided[:0]
	if len(order.Unaided) == len(g.cards) && g.status.Stale == nil {
		g.unaided = append(g.unaided, order.Unaided...)
	}
}

// unaidedWant returns what an accelerator is to have with no allowance from a store.
func (g *Guard) unaidedWant(accelerator int) (limit, least site.Watts) {
	c := &g.cards[accelerator]
	if len(g.unaided) == 0 {
		return c.want, c.wantLeast
	}
	setting := g.unaided[accelerator]
	limit, least = min(c.want, max(setting.Limit, g.hw.Floor)), c.wantLeast
	if g.hw.Ballast {
		least = min(max(setting.Least, 0), g.hw.Peak)
	}
	return limit, least
}

// endAllowance takes every accelerator back to what it is to have with no store.
func (g *Guard) endAllowance() {
	for i := range g.cards {
		g.cards[i].want, g.cards[i].wantLeast = g.unaidedWant(i)
	}
	g.unaided = g.unaided[:0]
}
