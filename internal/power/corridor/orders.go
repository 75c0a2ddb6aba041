package corridor

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/battery"
)

// A store that follows an order can hold the feed up whatever the nodes do. So the lease table has a note of the least cap under
// which every order may hold, and no lower cap is in force, and no lower curtailment is met: see lease.Book.BesideStore. The invariant is that
//
//	the note covers an order from before it is sent until it is known to have lapsed or been replaced
//
// An order ends in one of three ways:
//
//	it is acknowledged    it lapses after its term, or after what the store shows of that, if that is longer
//	it is never written   the driver reads before it writes, so this is the usual end at a store that has fallen silent
//	it is not answered    it may wait in a gateway for any time, and its term begins when the store next answers
//
// A new leader cannot know how its predecessor's last order ended, and takes it for one that was not answered.

// orders is what a leader knows of the orders that the store may follow, now or later. Each figure is the least cap that they need.
type orders struct {
	began mono.Time
	// inherits says that an earlier leader's order may still arrive.
	inherits bool
	// latest is of the exchange that has this serial, and earlier is of all before it. Each is 0 once no such order can still arrive.
	serial          uint64
	latest, earlier site.Watts
	// sent is when the latest exchange began.
	sent mono.Time
	// arrived has the orders that may have arrived, by the last instant at which each can have, and lastArrival is the latest of those instants.
	arrived     history
	lastArrival mono.Time
	// shown is of the order that the store last showed, whoever wrote it, and shownUntil is when that lapses.
	shown      site.Watts
	shownUntil mono.Time
}

// send enters an exchange. needs is 0 if it has no order.
func (o *orders) send(now mono.Time, serial uint64, needs site.Watts) {
	o.earlier = max(o.earlier, o.latest)
	o.serial, o.latest, o.sent = serial, needs, now
	o.arrive(now.Add(battery.Transit), needs)
}

// arrive enters an order that has arrived by an instant, or never will.
func (o *orders) arrive(by mono.Time, needs site.Watts) {
	if needs > 0 {
		o.lastArrival = max(o.lastArrival, by)
		o.arrived.note(o.lastArrival, Range{Most: needs}, 0, orderLife)
	}
}

// conclude takes the outcome of an exchange, however late. noted is [Feed.Noted].
func (o *orders) conclude(now mono.Time, outcome *battery.Outcome, noted site.Watts) {
	isLatest := outcome.Serial == o.serial
	if !outcome.Unacknowledged && (isLatest || outcome.Serial+1 == o.serial) {
		if outcome.Answered { // A gateway may have passed an order on just before.
			o.arrive(now, o.earlier)
		}
		o.earlier = 0
		if isLatest {
			o.latest = 0
		}
	}
	// A former leader writes nothing over a Transit after its last decision.
	if o.inherits && outcome.Answered && isLatest && o.sent.Sub(o.began) > battery.Transit {
		o.inherits = false
		o.arrive(now, noted)
	}

	// Another client's band may have any top. It holds back a cut, and does not unsettle the cap that is in force.
	shown, reading := outcome.Shown, outcome.Reading
	needs, until := min(shown.High, noted), now.Add(shown.Term)
	switch {
	case reading != nil && isLatest:
		o.shown, o.shownUntil = needs, until
		if shown.Term == 0 && o.sent.Add(-reading.Age) >= o.lastArrival {
			o.arrived = history{}
		}
	case shown.Term > battery.Term+time.Second: // A gateway that serves old figures may show one term for ever, rounded up.
		o.shown, o.shownUntil = max(needs, o.shownNeeds(now)), max(until, o.shownUntil)
	}
}

// replace takes word that the store holds the order of the latest exchange, and so none before it.
func (o *orders) replace(needs site.Watts) {
	if o.sent.Sub(o.began) > battery.Transit {
		o.inherits = false
	}
	o.latest, o.earlier, o.shown, o.arrived = 0, 0, 0, history{}
	o.arrive(o.sent.Add(battery.Transit), needs)
}

// abandon gives up on the answers of a store that the wiring no longer has as one that takes orders. The operator thereby says
// that no order can reach it. Those that may have reached it until now still have their terms.
func (o *orders) abandon(now mono.Time, noted site.Watts) {
	if o.inherits {
		o.arrive(now.Add(battery.Transit), noted)
	}
	o.arrive(now, max(o.latest, o.earlier))
	o.inherits, o.latest, o.earlier = false, 0, 0
}

func (o *orders) shownNeeds(now mono.Time) site.Watts {
	if now >= o.shownUntil {
		return 0
	}
	return o.shown
}

// holding returns the least cap that the orders need which have arrived, or have only just been sent. It is 0 once all have lapsed.
func (o *orders) holding(now mono.Time, noted site.Watts) site.Watts {
	needs := max(o.arrived.hull(Range{}, now.Add(-battery.Term)).Most, o.shownNeeds(now))
	if o.inherits && now.Sub(o.began) <= orderLife {
		return max(needs, noted)
	}
	return needs
}

// possible is holding, with the orders that may still arrive.
func (o *orders) possible(now mono.Time, noted site.Watts) site.Watts {
	needs := max(o.holding(now, noted), o.latest, o.earlier)
	if o.inherits {
		return max(needs, noted)
	}
	return needs
}

// Holding returns the least cap under which the orders may hold that have reached the store. noted is [Feed.Noted].
func (d *Dispatcher) Holding(now mono.Time, noted site.Watts) site.Watts {
	return d.orders.holding(now, noted)
}

// Note returns what the lease table's note is to be. noted is [Feed.Noted], and highest is the highest cap that a new order can need.
func (d *Dispatcher) Note(now mono.Time, noted, highest site.Watts) site.Watts {
	needs := d.orders.possible(now, noted)
	switch {
	case needs > highest:
		return max(needs, noted)
	case needs > 0 || now < d.wishesUntil:
		return highest
	}
	return 0
}

// Abandon is for while the wiring has no store that takes orders. noted is [Feed.Noted].
func (d *Dispatcher) Abandon(now mono.Time, noted site.Watts) { d.orders.abandon(now, noted) }

// holdsCut reports whether an order may keep the feed over a lower cap that is waiting to come into force.
func (d *Dispatcher) holdsCut(now mono.Time, feed *Feed) bool {
	return feed.cutting() && d.orders.possible(now, feed.Noted) > feed.Ordered
}
