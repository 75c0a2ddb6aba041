package corridor

import (
	"cmp"
	"math"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/battery"
)

// On a site that is not sealed, the store has a band of its own, which follows the mean load as fast as a ledger lets it. The store then
// catches whatever is quicker than feedback, and feedback is given that much more room. Nothing bounds the load there, so this is statistical.
// A load that stays further out than the store can bridge drags the band along. The feed would otherwise jump when the store gave out.
//
// The nodes keep the surge rating by repaying each surge in the dips that follow. A store that fills those dips and lets the surges through
// leaves the feed a debt that no node has counted. So the band lies under the cap, and the store gives what the nodes draw above that.
// Where it lacks the power or the energy to, the band's bottom sinks with the debt that its meter shows, and it leaves the dips unfilled.
//
// The store steers by its meter. If that reads lower than the nodes do, the cap is lowered to match: see metercap.go.

const (
	// followOver and dragOver are the time constants of the two stages that smooth the load, for the band's goal and for dragging it.
	followOver, dragOver = 5 * time.Second, 400 * time.Millisecond
	// The band may sweep bandUse of each bound, less what the store's lag has spilt in the last loadsFor, and leastUse in any case.
	bandUse, leastUse = 0.9, 0.1
	loadsFor          = 5 * time.Minute
	// The band leans so as to bring the charge to its aim in about rechargeOver.
	rechargeOver = 10 * time.Minute
	// mostLean is the part of the narrowest bound by which it may. The feed steps back to the load if the store stops.
	mostLean = 0.8
	// The band's bottom stays under the cap by underCap of the narrowest bound. It has sunk to 0 once the feed owes mostDebt of the rating.
	underCap, mostDebt = 0.1, 0.25
)

// follower is the band of a site that is not sealed.
type follower struct {
	ledger ledger
	// banded says that the ledger's sums are a band.
	banded     bool
	mean, fast average
	// loads has the load under the band, and rises its steps up from one reading to the next.
	loads, rises history
	latest       site.Watts
	// feeds has the meter's readings.
	feeds history
	// inherited is the band that the store held when it was last read.
	inherited Range
	// debt is the joules over the cap that the feed has not repaid, and excess is the watts over the cap in the last reading.
	debt   float64
	excess site.Watts
}

// take takes a reading.
func (f *follower) take(now mono.Time, feed *Feed, r *battery.Reading) {
	if r.Unmetered {
		return
	}
	excess := r.Feed - feed.InForce
	lasting := min(excess, max(f.excess, 0)) // One reading alone may be of the instant in which the store was late.
	f.debt = max(f.debt+float64(lasting)*min(now.Sub(f.mean.at), battery.Term).Seconds(), 0)
	f.excess = excess

	load := r.Feed + r.Giving
	f.mean.note(now, float64(load), followOver)
	f.fast.note(now, float64(load), dragOver)
	f.rises.note(now, Range{Most: load - cmp.Or(f.latest, load)}, time.Second, loadsFor)
	f.latest = load
	f.feeds.note(now, Range{r.Feed, r.Feed}, time.Second, Memory(feed.Bounds))
	if f.banded {
		f.loads.note(now, Range{load, load}, time.Second, loadsFor)
	}
	f.inherited = Range{r.Holds.Low, r.Holds.High}
}

// follow makes the order of a site that is not sealed.
func (d *Dispatcher) follow(now mono.Time, v *visit) {
	feed, store, f := &v.feed, v.feed.Store, &d.follower
	reading := &d.status.Reading
	room, held := store.Left(reading)
	bridges := func(joules float64) site.Watts {
		return site.Watts(min(math.Sqrt(2*feed.slope()*joules), float64(store.Power)))
	}
	v.most = battery.Allowance{Take: bridges(room), Give: bridges(held)}
	// A store that stops late adds what it was taking to a rise. The rating must have room for all its power, or else
	// for the largest step. It then lets go of any fall that is deeper than that room, since all of it may come back at once.
	headroom, since := part(feed.Ratio-1, feed.Cap), now.Add(-loadsFor)
	large := store.StopsLate() && store.Power > headroom-max(f.loads.hull(Range{}, since).Most-feed.Cap, 0)
	if large {
		v.most.Take = min(v.most.Take, headroom)
	}
	overhangs := large && max(feed.Largest, f.rises.hull(Range{}, since).Most) > headroom
	fresh := f.mean.at != 0 && now.Sub(f.mean.at) < battery.Term
	switch {
	case store.ReadOnly:
		return
	case overhangs || store.Lag >= Interval/2:
		v.reason = battery.Overhangs
	case !fresh || len(feed.Bounds) == 0 || feed.Paused:
		v.reason = battery.NoBand
	}
	if v.reason != battery.InUse {
		f.banded = false
		if fresh && d.holdsCut(now, feed) { // This ends a band that is too high, with one about the load.
			top := min(site.Watts(f.fast.mean)+Narrowest(feed.Bounds)/4, d.gain.meteredCap(now, feed).Least)
			v.Order = battery.Order{Low: max(top-Narrowest(feed.Bounds)/2, 0), High: top, Charge: reading.Charge, Term: battery.Term}
		}
		return
	}

	furthest := mostLean * float64(Narrowest(feed.Bounds))
	lean := min(max((d.charge.target()-reading.Charge)*store.Joules/rechargeOver.Seconds(), -furthest), furthest)
	band := f.move(now, feed, lean-float64(d.charge.ending))
	bridged := v.most
	if large && band.Least-site.Watts(f.fast.mean) > headroom {
		bridged.Take = 0
	}
	meteredCap := d.gain.meteredCap(now, feed).Least
	band = f.drag(now, band, bridged, feed, meteredCap)
	// What it takes above the cap would be a debt that no node has counted. So it charges only from what the mean load leaves.
	const nudge = 0.1 // of the narrowest bound, for a second
	step := nudge * float64(Narrowest(feed.Bounds))
	up := min(step, max(float64(meteredCap)-f.mean.mean, 0))
	target := min(max(d.charge.target(), reading.Charge-step/store.Joules), reading.Charge+up/store.Joules)
	if band.Most > meteredCap || f.debt > 0 { // A plant may move toward its target as fast as the band lets it.
		target = min(target, reading.Charge-store.ChargeError)
	}
	v.Order = battery.Order{Low: band.Least, High: band.Most, Charge: min(max(target, 0), 1), Term: battery.Term}
	v.needs = min(band.Most, feed.Cap)
	if feed.cutting() { // The band goes on under the lower cap, or each step of a ramp would drop the feed to the load.
		v.reason = battery.NoBand
	}
}

// move takes the band toward the mean load and some watts more, as far as the ledger allows.
func (f *follower) move(now mono.Time, feed *Feed, lean float64) Range {
	goal := site.Watts(f.mean.mean + lean)
	// Each step of the load leaves its lag's part in the feed, on both sides of the band.
	moved := f.loads.hull(Range{goal, goal}, now.Add(-loadsFor)).Width()
	spill := part(2*feed.Store.Lag.Seconds()/Interval.Seconds(), moved)
	bounds := make([]Bound, len(feed.Bounds))
	for i, b := range feed.Bounds {
		bounds[i] = Bound{b.Window, max(part(bandUse, b.Watts)-spill, part(leastUse, b.Watts))}
	}
	narrowest := Narrowest(bounds)
	l := &f.ledger
	if !f.banded {
		*l = ledger{sums: f.inherited, overhang: battery.Transit}
		if f.inherited.Least == 0 {
			l.sums = f.opening(now, bounds)
		}
		f.banded = true
	}
	l.advance(now, bounds)

	band := l.sums
	way := goal - (band.Least + band.Width()/2)
	width := narrowest
	for _, b := range bounds {
		width = min(width, max(part(calmWidth, b.Watts)-max(way, -way), part(busyWidth, narrowest)))
	}
	down, up := l.roomInWindows()
	if way >= 0 {
		band.Most = min(max(goal+width/2, band.Least), band.Most+up)
		band.Least = max(band.Most-width, band.Least-down)
	} else {
		band.Least = max(min(goal-width/2, band.Most), band.Least-down)
		band.Most = min(band.Least+width, band.Most+up)
	}
	return band
}

// opening returns the sums with which a ledger opens if the store holds no band. They are where the feed has been, as far as a band
// about the mean load covers that. The band then leans away from the load only as far as the bounds have room.
func (f *follower) opening(now mono.Time, bounds []Bound) Range {
	load, reach := site.Watts(f.mean.mean), Narrowest(bounds)/2
	return f.feeds.hull(Range{load, load}, now.Add(-Memory(bounds))).within(Range{load - reach, load + reach})
}

// drag moves a band as far as the load and the cap force it to go, and enters it.
func (f *follower) drag(now mono.Time, band Range, bridged battery.Allowance, feed *Feed, meteredCap site.Watts) Range {
	load, width := site.Watts(f.fast.mean), band.Width()
	if highest := min(load+bridged.Take, meteredCap); band.Least > highest {
		band = Range{highest, highest + width}
	} else if lowest := load - bridged.Give; band.Most < lowest {
		band = Range{min(lowest-width, meteredCap), lowest}
	}
	band.Most = min(band.Most, max(meteredCap, load-bridged.Give), part(feed.Ratio, feed.Cap))
	band.Least = max(min(band.Least, band.Most, f.highestBottom(feed, meteredCap)), 1)
	f.ledger.enter(now, band)
	return band
}

// highestBottom returns the most that the store may raise the feed to.
func (f *follower) highestBottom(feed *Feed, meteredCap site.Watts) site.Watts {
	highest := meteredCap - part(underCap, min(Narrowest(feed.Bounds), meteredCap))
	allowed := mostDebt * float64(feed.Rated-feed.InForce) * feed.SurgeFor.Seconds()
	if allowed == 0 { // With no rating the nodes never pass the cap, and a debt is only the meter's noise.
		return highest
	}
	return part(max(1-f.debt/allowed, 0), highest)
}
