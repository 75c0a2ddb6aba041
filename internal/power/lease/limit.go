package lease

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/wiring"
)

// A node lends its slices by a promise to its server: "until this instant I take no more than you know of".
// That server then knows the most that the node can have, its count, and may lend the rest of its slices to the
// other nodes of the same pools. A raise or a loan commits it for a Term, through which it keeps, in each pool,
//
//	(1)  Σ over the nodes that have promised: slice − count ≥ 0
//
// No majority is needed, and two servers may each believe themselves to be the primary. When all fall silent,
// the borrowers are down before any lender is up:
//
//	0       the last ask that is answered
//	0.5 s   the loans end, whoever has extended the leases; no node is over its ceiling
//	0.8 s   the promises end, and any server may raise any node to its ceiling
//
// # Moving
//
// A node lends only what the others are about to need, and keeps the rest. That is in its count, and it carries it away.
//
// If the next server had to wait for the promises to end, few jobs could start to compute meanwhile, and the feeder's draw would dip by
// a sixth. So a node that moves promises to the next server at once, and is its guest. The last server may
// still be lending, and counts the node at no less than it carried away. The next one therefore also keeps
//
//	(2)  Σ over the same nodes: (what the last server counts it at, or else its slice) − count ≥ 0
//
// It can pass on what guests hand back, and renew the loans that they came with, as a standby does with watts.
// At any instant, add up one sum of each server that is committed: (2) if the one before it is, and otherwise (1).
// What was carried cancels out, and Σ slice − count ≥ 0 is left. Three rules keep that so:
//
//   - A guest is raised over what it carried only in the last Term of its earlier promise, so a commitment covers the rest of that.
//   - A borrower counts at what it carried only if all guests come from one server, which has the same pools.
//     That server counts it so for Credit longer.
//   - A node that moves again before then makes no third promise, and is not raised.

// Credit is how long after its promise a borrower that has left is still counted. It outlasts a Term by
// the time between the first and the last promise to a server that has died.
const Credit = Term + 350*time.Millisecond

// Review is how long a server may go by its sums of the promises before it looks at their ends again.
const Review = 2 * PingEvery

// Limits is one server's account of the named limits above a feeder's nodes. The zero Limits has none.
type Limits struct {
	pools   map[wiring.PoolID]*Pool
	outlets []*Outlet
	// sound says that the reserve may be lent.
	sound    bool
	reviewed mono.Time
	// regrouped says that a node has left a pool since the last Review. No count may then rise before frozen.
	regrouped bool
	frozen    mono.Time
	// The guests come from the server former. One is counted until guests, and no borrower counts at what it carried before mixed.
	former        uint64
	guests, mixed mono.Time
}

// Pool is one [wiring.Pool].
type Pool struct {
	ID wiring.PoolID
	// own and carried are the sums (1) and (2), as low as they can be within a Term.
	own, carried site.Watts
	// silent is what the silent nodes could draw beyond their slices, if their accelerators have failed.
	silent site.Watts
	// GivenWay is the part of that by which the other nodes' slices have been narrowed: see [Limits.Narrow].
	GivenWay site.Watts
	outlets  int
}

// Withheld returns what is not lent, because the silent nodes could draw it.
func (p *Pool) Withheld() site.Watts { return max(p.silent-p.GivenWay, 0) }

// Outlet is a node's place beneath the limits. The zero Outlet is beneath none.
type Outlet struct {
	wiring.Outlet
	// Pools are those of the Slices.
	Pools       []*Pool
	floor, span site.Watts
	// Off says that the node can draw nothing above its floor, so that its silence costs nothing.
	Off bool
	// failed is what its bad accelerators cost, as far as the limits keep watts for them.
	failed site.Watts
	// narrowed, unless it is empty, has the most that is left of each slice: see [Limits.Narrow].
	narrowed []site.Watts

	// Until promised, the node holds, takes and overdraws no more than count. What that is over a slice counts until owed.
	promised, owed   mono.Time
	count, overdrawn site.Watts
	// keep is the most that it may have been left to keep, by the answers up to that to the ask kept. asked is its latest.
	keep        site.Watts
	kept, asked Serial
	// Another server counts it at carried: until bound at the latest if that is under its slice, and until credit at least if it is over.
	carried       site.Watts
	bound, credit mono.Time
	// heard is until when the node does not count as silent.
	heard mono.Time
	standing
}

// standing is how an Outlet is counted in its pools.
type standing struct {
	stage                   stage
	silent, guest, credited bool
}

// stage says how much is left of a node's promise.
type stage uint8

const (
	unpromised stage = iota
	owing            // it has ended, but what the node borrowed still counts
	running          // it may end before a loan made now would
	lasting
)

func (l *Limits) standingOf(now mono.Time, o *Outlet) standing {
	s := standing{silent: o.heard <= now && !o.Off, guest: now < o.bound, credited: now.Add(Term+Review) <= o.credit && now >= l.mixed}
	switch {
	case o.promised >= now.Add(Term+Review):
		s.stage = lasting
	case o.promised > now:
		s.stage = running
	case o.owed > now:
		s.stage = owing
	}
	return s
}

// Limited reports whether any named limit can bind the node.
func (o *Outlet) Limited() bool { return len(o.Slices) > 0 }

// Ceiling returns the node's, above its floor.
func (o *Outlet) Ceiling() site.Watts {
	ceiling := o.span
	for _, slice := range o.Slices {
		ceiling = min(ceiling, slice.Firm-o.floor)
	}
	return max(ceiling, 0)
}

// Rating returns as much of a feeder's rating as the limits allow the node. Its bucket goes by its ceiling.
func (o *Outlet) Rating(feeder Rating) Rating {
	surge := feeder.Surge.Min(o.Surge)
	if !surge.Rated() {
		return Rating{}
	}
	steps := (o.floor + o.Ceiling()) * floorShareSteps / max(o.floor, 1)
	return Rating{surge, uint32(min(site.Watts(feeder.Steps), steps))}
}

// WholeSlice returns a node's slice of its ith pool, above its floor. It is at least what the node's bad accelerators
// cost, since the neighbours' slices have shrunk for that, and they must not pay for it a second time.
func (l *Limits) WholeSlice(o *Outlet, i int) site.Watts {
	if l.sound {
		return max(o.Slices[i].Sound-o.floor, o.failed)
	}
	return max(o.Slices[i].Firm-o.floor, o.failed)
}

// Slice returns what the node may use or lend of its [Limits.WholeSlice].
func (l *Limits) Slice(o *Outlet, i int) site.Watts { return o.narrow(l.WholeSlice(o, i), i) }

// FirmSlice returns what is left of that slice once the reserve has been taken back.
func (o *Outlet) FirmSlice(i int) site.Watts {
	return o.narrow(max(o.Slices[i].Firm-o.floor, o.failed), i)
}

func (o *Outlet) narrow(slice site.Watts, i int) site.Watts {
	if len(o.narrowed) == 0 {
		return slice
	}
	return min(slice, o.narrowed[i])
}

// Narrow leaves a node no more than some watts of each of its slices, or with nil all of them. The others need not be told,
// since a server that counts a slice as smaller than it is only lends less.
func (l *Limits) Narrow(o *Outlet, most []site.Watts) {
	if slices.Equal(most, o.narrowed) {
		return
	}
	l.enter(o, -1)
	o.narrowed = append(o.narrowed[:0], most...)
	l.enter(o, +1)
}

// NoteFailed records what a node's bad accelerators cost.
func (l *Limits) NoteFailed(o *Outlet, watts site.Watts) {
	watts = max(min(watts, o.Suspect), 0)
	if watts == o.failed {
		return
	}
	l.enter(o, -1)
	o.failed = watts
	l.enter(o, +1)
}

// Own returns what the node may hold with no promise of another's.
func (l *Limits) Own(o *Outlet) site.Watts {
	own := o.span
	for i := range o.Slices {
		own = min(own, l.Slice(o, i))
	}
	return own
}

// enter adds an outlet to the sums of its pools, or with sign -1 takes it out.
func (l *Limits) enter(o *Outlet, sign site.Watts) {
	for i, pool := range o.Pools {
		if o.silent {
			pool.silent += sign * max(o.span-l.WholeSlice(o, i), 0)
		}
		if o.stage == unpromised {
			continue
		}
		own, carried := l.left(o, i)
		if o.stage != lasting {
			own, carried = min(own, 0), min(carried, 0)
		}
		pool.own, pool.carried = pool.own+sign*own, pool.carried+sign*carried
	}
}

// left returns a node's terms of the two sums of its ith pool.
func (l *Limits) left(o *Outlet, i int) (own, carried site.Watts) {
	slice := l.Slice(o, i)
	if o.guest && o.carried < slice || o.credited && o.carried > slice {
		return slice - o.count, o.carried - o.count
	}
	return slice - o.count, slice - o.count
}

func (l *Limits) set(o *Outlet, standing standing, count site.Watts) {
	if standing == o.standing && count == o.count {
		return
	}
	l.enter(o, -1)
	o.standing, o.count = standing, count
	l.enter(o, +1)
}

// Connect gives a node its slices, or with none takes it out.
func (l *Limits) Connect(o *Outlet, next wiring.Outlet, floor, span site.Watts) {
	l.NoteFailed(o, min(o.failed, next.Suspect))
	if floor == o.floor && span == o.span && slices.Equal(next.Slices, o.Slices) {
		o.Outlet = next
		return
	}
	l.enter(o, -1)
	if !slices.EqualFunc(next.Slices, o.Pools, func(s wiring.Slice, p *Pool) bool { return s.Pool == p.ID }) {
		l.regroup(o, next.Slices)
	}
	o.Outlet, o.floor, o.span = next, floor, span
	l.enter(o, +1)
}

// Disconnect takes out a node that is no longer enrolled.
func (l *Limits) Disconnect(o *Outlet) { l.Connect(o, wiring.Outlet{}, 0, 0) }

// regroup moves an outlet to other pools. Its slices may be out on loan in the old ones, which the new ones
// know nothing of. So nobody is raised until those loans have ended.
func (l *Limits) regroup(o *Outlet, next []wiring.Slice) {
	old := o.Pools
	o.Pools, o.narrowed = nil, nil
	for _, slice := range next {
		if l.pools == nil {
			l.pools = map[wiring.PoolID]*Pool{}
		}
		if l.pools[slice.Pool] == nil {
			l.pools[slice.Pool] = &Pool{ID: slice.Pool}
		}
		l.pools[slice.Pool].outlets++
		o.Pools = append(o.Pools, l.pools[slice.Pool])
	}
	for _, pool := range old {
		pool.outlets--
		if pool.outlets == 0 {
			delete(l.pools, pool.ID)
		}
		if (o.stage != unpromised || len(next) > 0) && !slices.Contains(o.Pools, pool) {
			l.regrouped = true
		}
	}
	switch {
	case len(old) == 0:
		l.outlets = append(l.outlets, o)
	case len(next) == 0:
		l.outlets = slices.DeleteFunc(l.outlets, func(other *Outlet) bool { return other == o })
		o.promised, o.owed, o.stage = 0, 0, unpromised // Nothing counts what it is given from now on.
	}
}

// Review brings the sums up to date, if that is due. It must come before every other use at an instant.
// Every source is known to be sound for as long as loans of the reserve may last, until soundUntil.
func (l *Limits) Review(now, soundUntil mono.Time) {
	if sound := now.Add(Term) <= soundUntil; sound != l.sound {
		for _, o := range l.outlets {
			l.enter(o, -1)
		}
		l.sound = sound
		for _, o := range l.outlets {
			l.enter(o, +1)
		}
	}
	if l.regrouped {
		l.regrouped, l.frozen = false, now.Add(Term)
		l.Doubt(now, now.Add(2*Term+Outdated))
	}
	if now.Sub(l.reviewed) >= Review {
		l.review(now)
	}
}

// ReviewUntil reviews the outlets now, and puts the next review off until an instant. It is for nodes that neither promise nor borrow.
func (l *Limits) ReviewUntil(now, until mono.Time) {
	l.review(now)
	l.reviewed = until.Add(-Review)
}

func (l *Limits) review(now mono.Time) {
	l.reviewed = now
	for _, o := range l.outlets {
		l.set(o, l.standingOf(now, o), o.count)
	}
}

// Hear records that the node does not count as silent before an instant.
func (o *Outlet) Hear(until mono.Time) { o.heard = until }

// Take follows a [Ledger.Take] that opened or served a session.
func (l *Limits) Take(now mono.Time, o *Outlet, s *Session, ask *Ask) {
	told, asked := &ask.Bounds, min(ask.Earliest(), now)
	o.asked = ask.Serial
	if told.Promise > 0 && !o.kept.after(Serial{ask.Serial.Boot, told.Answered}) {
		o.keep = min(told.Keep, o.span)
	}
	count := max(s.Held()-ask.Gap, ask.Taken-ask.Gap, o.keep, 0) + ask.Overdrawn
	o.overdrawn = ask.Overdrawn
	if told.Promise > 0 {
		o.owed = now.Add(stretched(longestPromise + Credit))
	}
	if told.Promise <= 0 || ask.Echo == 0 { // A new agent says nothing of what its guard still has from the last.
		l.set(o, l.standingOf(now, o), max(count, o.count))
		return
	}
	l.enter(o, -1)
	// A node whose pledge has ended takes its allocation, whatever it holds.
	o.promised = asked.Add(Shrunk(min(told.Promise, ask.Pledge, longestPromise)))
	o.carried, o.bound, o.credit = min(max(told.Carried, 0), o.span), 0, 0
	earlier := min(told.Earlier, longestPromise+Credit)
	if earlier > 0 {
		o.bound, o.credit = now.Add(stretched(earlier-Credit)), asked.Add(Shrunk(earlier))
	}
	o.standing, o.count = l.standingOf(now, o), count
	l.enter(o, +1)
	if earlier > 0 {
		l.receive(now, told.Former, now.Add(stretched(earlier)))
	}
}

// receive notes a guest that another server may count until an instant.
func (l *Limits) receive(now mono.Time, former uint64, until mono.Time) {
	if former != l.former && now < l.guests {
		l.Doubt(now, max(l.guests, until))
	}
	l.former, l.guests = former, max(l.guests, until)
}

// Doubt has no borrower count at what it carried before an instant, since the sums of the servers before this one may not cancel that.
func (l *Limits) Doubt(now, until mono.Time) {
	was := l.mixed
	l.mixed = max(was, until)
	if now >= was {
		l.review(now)
	}
}

// stretched returns the most that a span on one clock can be on another.
func stretched(d time.Duration) time.Duration { return d + d/200 }

// Pooled reports whether a node may lend and borrow now.
func (l *Limits) Pooled(now mono.Time, o *Outlet) bool { return o.stage == lasting && now >= l.frozen }

// Room returns the most that a node may hold after the answer to an ask that this server has taken.
func (l *Limits) Room(now mono.Time, o *Outlet, ask *Ask) site.Watts {
	most, counted := o.span, o.count-o.overdrawn
	borrows := o.stage == lasting && ask.Bounds.Promise > 0
	if bound := ask.Bounds.Earlier - Credit; bound > 0 && (!borrows || now < l.frozen || stretched(bound) > Term) {
		most = min(most, ask.Bounds.Carried)
	}
	switch {
	case o.stage < running:
		return min(most, l.Own(o))
	case now < l.frozen:
		return min(most, l.Own(o), counted)
	}
	for i, pool := range o.Pools {
		rise, reach := min(pool.own, pool.carried), l.Slice(o, i)
		// Loans may still rest on this node. Other promises that are about to end cannot take its place, since they may end first.
		if o.stage == running {
			own, carried := l.left(o, i)
			rise = min(pool.own+max(own, 0), pool.carried+max(carried, 0))
		}
		if borrows {
			reach = max(reach, counted+rise-pool.Withheld())
		}
		most = min(most, reach, counted+rise)
	}
	return most
}

// Gave records what a node holds and may keep after an answer, and returns that answer's [Ceiling.Loan]. room is as [Limits.Room] gave it.
func (l *Limits) Gave(o *Outlet, held, keep, room site.Watts) site.Watts {
	if keep > 0 {
		o.keep, o.kept = max(o.keep, keep), o.asked
	}
	l.set(o, o.standing, max(o.count, max(held, keep)+o.overdrawn))
	return max(l.Own(o), min(held, room))
}
