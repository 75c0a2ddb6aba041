package plant

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/agenda"
)

// lease is when a node holds a lease: before earlier, and then between from and
// until. It changes nothing in the physics, and serves only [Flow.OverFloorW].
type lease struct {
	earlier, from, until time.Duration
	held                 bool          // at the plant's present
	review               time.Duration // held does not change before this
	allocationW          float64       // what the node may draw above its floor without one
}

// Leased tells the meter that from an instant, which the plant has not passed, the
// node holds a lease until expiry. An expiry that is no later says it has none.
// allocation is what it may draw above its floor without one.
func (n *Node) Leased(at, expiry time.Duration, allocation site.Watts) {
	l, soonest := &n.lease, max(at, expiry)
	l.allocationW = float64(allocation)
	if max(expiry, l.until) <= at { // It had no lease, and has none.
		return
	}
	if at >= l.until {
		l.earlier, l.from, soonest = l.until, at, at
	}
	if l.until = max(at, expiry); soonest < l.review {
		l.review = soonest
		n.stir()
	}
}

// check brings held up to an instant, and reports whether that changed it.
func (l *lease) check(now time.Duration) bool {
	was := l.held
	switch {
	case now < l.earlier:
		l.held, l.review = true, l.earlier
	case now < l.from:
		l.held, l.review = false, l.from
	case now < l.until:
		l.held, l.review = true, l.until
	default:
		l.held, l.review = false, agenda.Never
	}
	return l.held != was
}
