package corridor

import (
	"math"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A cut is confirmed only once the accelerators have been seen to work within their limits, and ballast can hide that. A node then
// asks for a lower least draw on one accelerator of a task: see [Use.Tests]. Half of that depth shows nothing. So the keeper gives
// each node all of it or none, in the order in which they ask, and the room comes back for the next as soon as a task has been seen.
//
// A cut that takes the corridor down also takes the ledger past its bounds, and no least draw could fall for a whole window.
// But a window that holds a cut may move by that cut as well as by its bound. So a test may use that much more:
//
//	the corridor is from 550 to 570 kW under a bound of 60 kW, and a cut of 100 kW takes it to between 455 and 470 kW
//	tests may lower it to 570 − 60 − 100 = 410 kW, and no other least draw may fall

// cutStep is the latest cut of a standing cap that waits to be confirmed.
type cutStep struct {
	watts site.Watts
	at    mono.Time
}

// follow takes [Terms.Cut].
func (c *cutStep) follow(now mono.Time, watts site.Watts) {
	if watts > c.watts {
		c.at = now
	}
	c.watts = watts
}

// roomForTests returns how far tests may lower the lower sum. They leave the room that is kept for starts, and that a ramp needs.
func (k *Keeper) roomForTests(now mono.Time) site.Watts {
	l := &k.ledger
	room := site.Watts(math.MaxInt64)
	for _, w := range l.windows {
		top := w.hull.Most
		if now.Sub(k.cut.at) < w.Window {
			top = max(top-k.cut.watts, l.sums.Most)
		}
		ramp := site.Watts(k.terms.Slope * w.Window.Seconds())
		room = min(room, l.sums.Least-(top-min(w.Watts, w.own))-ramp)
	}
	return room - part(startReserve, k.narrowest())
}

// test returns a proposal with the least draw that a group asks for to be tested, or else with no part of that fall.
// fall is by how much that lowers the lower sum, which is at most room.
func (g *Group) test(proposed Setting, room, firm site.Watts, hw *site.Hardware) (next Setting, fall site.Watts) {
	if !g.Tests || !g.Open || g.Fresh || proposed == (Setting{}) {
		return proposed, 0
	}
	next = proposed
	next.Least = min(g.Least, g.Shows, next.Limit)
	fall = max(g.Holds.Least-next.span(firm, hw).Least, 0) * site.Watts(g.Slots.Count())
	if fall > max(room, 0) {
		next.Least = min(g.Least, next.Limit, firm)
		return next, 0
	}
	return next, fall
}
