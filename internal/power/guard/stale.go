package guard

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// An agent can freeze between taking a corridor's order and passing it on. By the time it resumes, another keeper
// may have taken the node's draw to be steady. Only the guard can know whether the order came in time, so it
// keeps its least draws after one that did not, and tells the agent of them until that has taken them for its own.

// staleAfter is how long after its Expiry an order still changes a sealed node's least draws. Keepers wait twice as long.
const staleAfter = 30 * time.Second

// Stale has the least draws that the guard kept when the order of some Seq came too late. It never changes.
type Stale struct {
	Seq   uint64
	Least []site.Watts
}

// leastOf returns the least draws to take from an order.
func (g *Guard) leastOf(now mono.Time, order *Order) []site.Watts {
	if stale := g.status.Stale; stale != nil && (!order.Sealed || order.Heeded == stale.Seq) {
		g.status.Stale = nil
	}
	late := now.Sub(order.Expiry) > staleAfter || g.fading.lapsed && g.fading.fell
	if g.status.Stale == nil && g.sealed && order.Sealed && late {
		g.status.Stale = &Stale{Seq: order.Seq}
		for i := range g.cards {
			g.status.Stale.Least = append(g.status.Stale.Least, g.cards[i].wantLeast)
		}
	}
	if g.status.Stale == nil {
		return order.Least
	}
	g.fallback.Kept = g.fallback.At(now) // the order's own may have no room for them
	return g.status.Stale.Least
}
