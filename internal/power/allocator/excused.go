package allocator

import (
	"cmp"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/curtail"
	"splay/internal/power/lease"
)

// A lower cap takes what the silent nodes may still have from the allocations of the others. A sealed site's least draws rest on
// those, and the silent nodes take the same allocations as they return, so an outage in a ramp would end with all at their floors.
// But a node that has heard of a curtailment keeps its ramp alone. Its silence is therefore excused until that ramp has ended,
// and is then counted no faster than the ramp fell:
//
//	0       a curtailment is ordered, and the nodes that are silent now are not excused
//	30 s    half of the nodes are cut off in its ramp; all follow the line, though the cap in force does not
//	60 s    the ramp of a minute ends
//	90 s    the others have made room for the silent half, and the cap is in force
//
// A node that was silent as an order came has not heard of that order, and will not keep it. The others make room for it when
// that order's ramp is about to begin. That costs nothing at that moment, unless an earlier ramp has already left the silent node
// behind. It is then counted evenly, by the time that the new order must be met.
//
// On any site a share may have drifted a little under the allocations, and a blip must not end with those at 0. So while
// nothing waits for the watts, a new silence is excused for a few seconds.
//
// No promise about watts rests on this, since a cap is in force only when the nodes have confirmed it.

const (
	// toldWithin is for how long a primary must serve after an order before all the nodes that it hears have heard of that.
	toldWithin = 2 * time.Second
	// roomAhead is how long before a ramp begins, or ends, the nodes that have not heard of it are counted. The cap is lowered ahead of the ramp's line.
	roomAhead = 10 * time.Second
	// returnWithin is how soon the nodes are heard again by a Host that has been away for awayAfter.
	returnWithin, awayAfter = 3 * time.Second, 500 * time.Millisecond
	// blipExcuse is for how long a silence is excused on a site that is not sealed. By then the feeder's share has room for it.
	blipExcuse = 4 * time.Second
	// On a sealed site it is excused for rampExcuse in a ramp and for plainExcuse otherwise, and is then counted within slowestCount.
	// That adds up to less than the 15 minutes of a ramp that a dead agent's limits allow for.
	rampExcuse, plainExcuse, slowestCount = 10 * time.Minute, time.Minute, 4 * time.Minute
)

// excuse is what a Host keeps of one feeder's silent nodes. Every Host does, so that a new leader goes on from the same.
type excuse struct {
	counted float64   // the weight of those that are not excused
	since   mono.Time // when some last came to be excused
	// looked is the latest round that a majority vouched for, and back is the first of the present run of those.
	looked, back mono.Time
	cuts         []curtail.Cut
	orders       map[order]*hearing // of those cuts
	// cutWaited says that a lower cap was waiting for the feeder in the last round.
	cutWaited bool
	comeback  lease.Comeback
}

// An order names a curtailment, as far as a node that has heard of it can keep it alone.
type order struct {
	scope curtail.Scope
	watts site.Watts
	by    site.Time
}

func orderOf(cut *curtail.Cut) order { return order{cut.Scope, cut.Course.Watts, cut.Course.By} }

// A hearing follows how much of a feeder may not have heard of an order.
type hearing struct {
	told    time.Duration // for how long a primary has served since the order
	unheard float64       // the weight of the nodes that were silent then, as far as it still is
	// due says that the others are making room for that weight, and evenly that they do so step by step.
	due, evenly bool
}

// excuseSilence does a vouched round for every feeder.
func (h *Host) excuseSilence(now mono.Time) {
	var allAway, allWeight site.Watts
	for _, f := range h.feeders {
		allAway, allWeight = allAway+f.away(), allWeight+f.tally.Basis
	}
	for _, f := range h.feeders {
		e, book, page := &f.excuse, h.voucher.Book(), f.ledger.Page()
		away := float64(f.away())
		e.comeback.Observe(now, f.away(), f.tally.Basis)
		at := h.clock.Site(now)
		if e.looked == 0 {
			e.counted = float64(page.Away)
			e.inherit(book.Cuts, at)
		}
		if e.looked == 0 || now.Sub(e.looked) > awayAfter {
			e.back = now
		}
		e.looked = now
		returning := now.Sub(e.back) < returnWithin
		e.followOrders(book.Cuts, away, !returning && f.load(page.Primary, now).Total.Nodes > 0)
		sealed := h.sealed() || h.awaitsContract()
		switch {
		case !sealed && (book.CutWaits(f.id) || book.Covered < book.Enrolled), book.Hurries(f.id), away <= e.counted:
			e.counted, e.since = away, now
		case returning:
			e.since = now
		case !sealed:
			if now.Sub(e.since) > blipExcuse {
				e.counted = away
			}
		default:
			e.countUnheard(at, f.id)
			if within := e.countsWithin(now, at, f.id, book.CutWaits(f.id), 2*allAway > allWeight); within > 0 {
				e.counted = min(e.counted+float64(f.tally.Basis)*lease.PingEvery.Seconds()/within.Seconds(), away)
			}
		}
		e.cutWaited = book.CutWaits(f.id)
	}
}

// inherit takes the orders that a new Host finds. If an order's ramp has begun, the last leader has counted the nodes
// that had not heard of it, and the Book has that count. Of any other order, a silent node may not have heard.
func (e *excuse) inherit(cuts []curtail.Cut, at site.Time) {
	e.orders = map[order]*hearing{}
	for i := range cuts {
		if at >= cuts[i].Course.Begins() {
			e.orders[orderOf(&cuts[i])] = &hearing{told: toldWithin}
		}
	}
}

// followOrders notes how much of the silent weight, which is away, may not have heard of each order.
func (e *excuse) followOrders(cuts []curtail.Cut, away float64, serving bool) {
	same := len(cuts) == len(e.cuts) && (len(cuts) == 0 || &cuts[0] == &e.cuts[0]) // the slice is replaced, never changed
	if !same {
		orders := map[order]*hearing{}
		for i := range cuts {
			key := orderOf(&cuts[i])
			orders[key] = cmp.Or(e.orders[key], &hearing{})
		}
		e.cuts, e.orders = cuts, orders
	}
	for _, h := range e.orders {
		if h.told >= toldWithin {
			h.unheard = min(h.unheard, away)
			continue
		}
		h.unheard = away
		if serving {
			h.told += lease.PingEvery
		}
	}
}

// countUnheard counts the silent nodes that have not heard of an order, as that comes to need their watts.
func (e *excuse) countUnheard(at site.Time, id site.FeederID) {
	for i := range e.cuts {
		scope, course := e.cuts[i].Scope, &e.cuts[i].Course
		h := e.orders[orderOf(&e.cuts[i])]
		elsewhere := scope.OnFeeder && scope.Feeder != id
		if elsewhere || at.Add(roomAhead) < course.Begins() || at >= course.Until {
			continue
		}
		if !h.due {
			h.due = true
			h.evenly = e.cutWaited
		}
		switch missing := h.unheard - e.counted; {
		case missing <= 0:
		case !h.evenly:
			e.counted += missing
		case !e.keptAlone(&e.cuts[i], at):
			left := max(course.By.Sub(at)-roomAhead, lease.PingEvery)
			e.counted += missing * lease.PingEvery.Seconds() / left.Seconds()
		}
	}
}

// keptAlone reports whether the excused nodes keep a cut whether or not they have heard of it, because they follow a deeper one.
func (e *excuse) keptAlone(cut *curtail.Cut, at site.Time) bool {
	when := max(at, cut.Course.By)
	for i := range e.cuts {
		other := &e.cuts[i]
		heard := e.orders[orderOf(other)].unheard <= e.counted
		deeper := other.Scope == cut.Scope && other.Course.Watts < cut.Course.Watts
		lasts := when.Add(roomAhead) < other.Course.Until
		if heard && deeper && lasts && other.Course.Line(other.Top, other.Course.Depth(when, when)) <= cut.Course.Watts {
			return true
		}
	}
	return false
}

// countsWithin returns in what time a whole feeder's weight would cease to be excused, or 0 while none does.
// mostAway says that too few nodes are heard to make room for the rest.
func (e *excuse) countsWithin(now mono.Time, at site.Time, id site.FeederID, cutWaits, mostAway bool) time.Duration {
	excused, within := plainExcuse, slowestCount
	for i := range e.cuts {
		switch scope, course := e.cuts[i].Scope, &e.cuts[i].Course; {
		case scope != curtail.Scope{} && scope != curtail.OnFeeder(id), at >= course.Until, at >= course.By && !cutWaits:
		case e.keptAlone(&e.cuts[i], at):
		case at >= course.By && !mostAway:
			excused, within = 0, min(within, max(course.Down, lease.PingEvery))
		case at.Add(plainExcuse) >= course.Begins() && excused != 0:
			excused = rampExcuse
		}
	}
	if now.Sub(e.since) < excused {
		return 0
	}
	return within
}

// away returns the weight of the silent nodes that may have allocations.
func (f *feeder) away() site.Watts { return max(min(f.loans.Silent, f.tally.Basis)-f.stopped, 0) }

// excused returns [lease.Load.Excused].
func (f *feeder) excused() site.Watts { return max(f.away()-site.Watts(f.excuse.counted), 0) }

// spares reports whether a node has just returned to a Part that was lowered to make room for its own silence. That is
// about to rise again, so the node keeps its least draws meanwhile. Its own ceilings hold it to any curtailment.
func (h *Host) spares(now mono.Time, n *node) bool {
	if n.late(now, n.granted) > silentAfter {
		n.returned = now
	}
	n.granted = now
	page := n.feeder.ledger.Page()
	lowered := page.Away > 0 && page.Part < page.Equal(page.Share-page.Share/10)
	return lowered && now.Sub(n.returned) < returnWithin && !h.voucher.Book().Hurries(n.feeder.id) && !h.outageCapped()
}
