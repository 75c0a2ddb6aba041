package corridor

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/battery"
)

// A store whose meter has been refused may be far from the load, and the feed would step there when its order lapsed.
// On a sealed site the corridor bounds that step. On any other, the last band is opened as fast as the swing's bounds allow.
//
// The store goes on steering by that meter meanwhile. So it is ordered to keep no more charge than it has, and the orders end at once
// if it takes the feed over the cap by the nodes' readings, or a lower cap is to come into force.

// release is the band of a store whose meter is refused.
type release struct {
	// order is the last, and at is when that was made. One with no term says that there are to be no more.
	order battery.Order
	at    mono.Time
}

// take takes a reading whose meter is refused. first says that the one before was not.
func (l *release) take(now mono.Time, feed *Feed, r *battery.Reading, first bool) {
	if first {
		*l = release{order: r.Holds, at: now}
		l.order.Charge = min(r.Holds.Charge, r.Charge-feed.Store.ChargeError)
	}
	l.order.Charge = max(min(l.order.Charge, r.Charge), 0)
	if r.Holds.Term == 0 || feed.chargesOverCap(-r.Giving, feed.InForce) {
		l.order = battery.Order{}
	}
}

// next returns the next order, or the zero Order.
func (l *release) next(now mono.Time, feed *Feed) battery.Order {
	open := l.order.Low <= 1 && l.order.High >= feed.Cap
	if l.order.Term == 0 || open || feed.Sealed || feed.Paused || feed.cutting() || feed.Store.ReadOnly || len(feed.Bounds) == 0 {
		l.order = battery.Order{}
		return l.order
	}
	step := site.Watts(feed.slope() * min(now.Sub(l.at), battery.Term).Seconds())
	l.order.High = min(l.order.High+step, feed.Cap)
	l.order.Low = min(max(l.order.Low-step, 1), l.order.High)
	l.order.Term, l.at = battery.Term, now
	return l.order
}
