package corridor

import (
	"cmp"
	"math"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/battery"
)

const (
	// oldestBand is the age from which a keeper's status is no band for the store.
	oldestBand = time.Second
	// orderLife is the longest from sending an order until it has lapsed.
	orderLife = battery.Transit + battery.Term
	// Foresight is how far ahead [Feed.Cap] looks. No allowance is then left by the time that a curtailment binds.
	Foresight = 2 * orderLife

	// mostSpill is the part of the narrowest bound that may be set aside for the store's lag.
	mostSpill = 0.3
	// giveStep is the least change of an allowance that is worth a write.
	giveStep level = 25
)

// Feed is what the leader knows of the site that a store serves.
type Feed struct {
	Store *battery.Description
	// Bounds are the limits on the swing, and Narrowest is the least bound that a corridor can keep.
	Bounds    []Bound
	Narrowest site.Watts
	Sealed    bool
	// Cap is the lowest that the site is to keep within the next [Foresight], and Ratio is that of its surge rating meanwhile, or 1.
	Cap   site.Watts
	Ratio float64
	// SurgeFor is for how long that rating may be used in full.
	SurgeFor time.Duration
	// Noted is the least cap under which an earlier leader's orders may hold, and Cleared is the highest cap that a new order may need.
	// Both are the lease table's note, but Cleared is lower while a lower note is on its way: see orders.go.
	Noted, Cleared site.Watts
	// Ordered is the cap as it stands in the lease table.
	Ordered site.Watts
	// InForce is the cap that is known to be kept, and Rated is the most that the feed may carry at any instant under that.
	InForce, Rated site.Watts
	// Paused says that nothing new is to rest on the store, as under an outage cap.
	Paused bool
	// Beyond says that no limit lies beneath the store, so that it can carry what the nodes draw beyond their grants.
	Beyond bool
	// Largest is the most by which one job can move the draw.
	Largest site.Watts
	// Floors is the sum of the nodes' floors.
	Floors site.Watts
	Nodes  Nodes
	// Ending returns about what the jobs draw that must end within some time, and that none is waiting to replace.
	Ending func(within time.Duration) site.Watts
}

// cutting reports whether a lower cap is coming into force. There is no allowance meanwhile.
func (f *Feed) cutting() bool { return f.Ordered < f.InForce }

// plausible reports whether the store's meter may be of this feed, and in watts. One that is read in kilowatts would have
// the band follow it toward 0, and the store would carry the whole site until it was empty.
func (f *Feed) plausible(r *battery.Reading) bool {
	const outBy = 50 // far more than lies between a site's idle draw and its peak
	// A store that stops late can carry all of a load that has just fallen.
	load := r.Feed + max(r.Giving, 0)
	return f.Floors == 0 || load >= f.Nodes.Draw.Least/outBy && r.Feed <= outBy*f.Floors
}

// slope returns the watts a second by which the feed may go on moving.
func (f *Feed) slope() float64 {
	slope := math.Inf(1)
	for _, b := range f.Bounds {
		slope = min(slope, (1-busyWidth)*float64(b.Watts)/b.Window.Seconds())
	}
	return max(slope, 1)
}

// lagged returns the most that a corridor may count on the store for, and by how much the feed's swing then exceeds the corridor's.
//
// The swing is of means over an [Interval]. A store that is 2 ms late leaves 2% of each step in one of those, so 3 MW on each side
// spill 120 kW. One that stops late spills each step of its own power too, so the same watts count at both edges.
// That assumes no more than one edge in each direction within an Interval.
func (f *Feed) lagged() (most battery.Allowance, spill site.Watts) {
	store, narrowest := f.Store, Narrowest(f.Bounds)
	if !f.Sealed || store.ReadOnly || len(f.Bounds) == 0 {
		return battery.Allowance{}, 0
	}
	late := min(store.Lag.Seconds()/Interval.Seconds(), 1)
	afforded := max(float64(min(part(mostSpill, narrowest), narrowest-f.Narrowest)), 0) / max(late, 1e-9)
	power := float64(store.SurePower(store.Units))
	if store.StopsLate() {
		most.Take = site.Watts(min(power, (afforded-float64(narrowest))/2, 2*float64(f.Rated-f.InForce)))
		spill = part(late, 2*most.Take+narrowest)
	} else {
		most.Take = site.Watts(min(power, afforded/2))
		most.Give = most.Take
		spill = part(late, most.Take+most.Give)
	}
	if most.Take <= spill { // The corridor would lose more width than the store adds.
		return battery.Allowance{}, 0
	}
	return most, spill
}

// Dispatcher is the leader's side of a store. It makes the orders, and turns the readings that confirm them into offers to the keepers.
type Dispatcher struct {
	began  mono.Time
	serial uint64
	// asked is the exchange that awaits its answer, or nil. due is when the next may begin.
	asked *visit
	due   mono.Time
	// noted is the last [Feed.Noted]. The note is to make room for new orders until wishesUntil.
	orders      orders
	noted       site.Watts
	wishesUntil mono.Time
	// takes has the recent offers, and spills what their lag has cost.
	takes, spills history
	// bottoms has the corridor's, for a store that stops late.
	bottoms history
	// inForce is the cap, and cut is when a lower one last came into force. The nodes gave up their allowances as they heard of that.
	inForce site.Watts
	cut     mono.Time

	status battery.Status
	heard  mono.Time
	offer  StoreTerms
	// lapses is when the latest offer does.
	lapses mono.Time

	meter    meterCheck
	gain     meterGain
	conduct  conduct
	charge   charging
	offset   offset
	follower follower
}

// visit is an exchange, and what its order was made from.
type visit struct {
	battery.Exchange
	sent mono.Time
	feed Feed
	// band is nil unless the site is sealed, and all its feeders have told theirs.
	band *siteBand
	// needs is the least cap under which the order may hold. That is its High, unless the maker of the order has set it.
	needs site.Watts
	// narrowed is by how much a trial has moved each edge of the order's band: see conduct.go.
	narrowed Range
	// most bounds the offer that may follow, and reason is why there is to be none.
	most   battery.Allowance
	reason battery.Reason
}

// siteBand is the sum of the feeders' bands.
type siteBand struct {
	corridor, sure, offsets Range
	peaks, granted, silent  site.Watts
	stamps                  []Stamp
}

// band sums some feeders' bands. It returns nil unless all are recent.
func (w *Watch) band(now site.Time, feeders []site.FeederID) *siteBand {
	sum := &siteBand{}
	for _, id := range feeders {
		status := w.recent(now, id)
		if status == nil || status.Band == nil || now.Sub(w.statuses[id].at) > oldestBand {
			return nil
		}
		sum.corridor = sum.corridor.plus(status.Corridor)
		sum.sure = sum.sure.plus(status.Band.Sure)
		sum.offsets = sum.offsets.plus(status.Band.Offsets)
		sum.peaks += status.Band.Peaks
		sum.granted += status.Band.Granted
		sum.silent += status.Band.Silent
		sum.stamps = append(sum.stamps, status.Band.Stamp)
	}
	if sum.peaks == 0 {
		return nil
	}
	return sum
}

// NewDispatcher returns the dispatcher of a leader that has just been elected.
func NewDispatcher(now mono.Time) *Dispatcher {
	return &Dispatcher{began: now, orders: orders{began: now, inherits: true}, conduct: newConduct(), status: battery.Status{Reason: battery.Silent}}
}

// Due reports whether it is time for the next exchange.
func (d *Dispatcher) Due(now mono.Time) bool {
	return now >= d.due && (d.asked == nil || now.Sub(d.asked.sent) > battery.Transit)
}

// Exchange returns the next exchange. The watch has the statuses of the site's feeders, and at is now on the site's clock.
func (d *Dispatcher) Exchange(now mono.Time, feed Feed, watch *Watch, at site.Time, feeders []site.FeederID) battery.Exchange {
	d.serial++
	d.due = now.Add(battery.Poll - Interval/2)
	v := &visit{Exchange: battery.Exchange{Serial: d.serial}, sent: now, feed: feed}
	unanswered := d.asked != nil || !d.status.Heard
	d.asked = v
	if feed.InForce < d.inForce {
		d.cut = now
	}
	d.inForce, d.noted = feed.InForce, feed.Noted
	if feed.Sealed {
		d.follower = follower{}
		v.band = watch.band(at, feeders)
		d.holdCorridor(now, v)
	} else {
		d.offset = offset{}
		d.follow(now, v)
	}
	// Each order that is sent may hold, and a cut would have to wait for it. So a store that has not answered, or is not believed, is only read.
	if unanswered && !d.holdsCut(now, &feed) {
		v.Order, v.reason = battery.Order{}, cmp.Or(v.reason, battery.Silent)
	}
	if v.Order == (battery.Order{}) {
		v.needs = 0
	} else {
		v.needs = cmp.Or(v.needs, v.Order.High)
		d.wishesUntil = now.Add(battery.Term)
	}
	if v.needs > feed.Cleared {
		v.Order, v.needs, v.reason = battery.Order{}, 0, cmp.Or(v.reason, battery.NoBand)
	}
	d.orders.send(now, v.Serial, v.needs)
	return v.Exchange
}

// holdCorridor makes the order of a sealed site.
func (d *Dispatcher) holdCorridor(now mono.Time, v *visit) {
	feed := &v.feed
	v.most, _ = feed.lagged()
	switch {
	case feed.Store.ReadOnly:
		v.reason = battery.NoBand
		return
	case v.most.Take == 0 && !d.holdsCut(now, feed): // A cut may take the rating with it, and the last order must still be replaced.
		v.reason = battery.Overhangs
		return
	case v.band == nil:
		v.reason = battery.NoBand
		return
	}
	band, known := d.offset.band(now, v.band, Narrowest(feed.Bounds))
	if !known || d.charge.aim == nil {
		v.reason = battery.NoBand
		return
	}
	// A store that gave down to more than the grants would leave the feed owing the difference.
	band.Most = min(max(min(band.Most, v.band.granted), band.Least), feed.Cap)
	band.Least = max(min(band.Least, band.Most), 0)
	if feed.Store.Lag > 0 || !feed.Beyond { // Until it has followed a rise, the feed carries all of that.
		v.most.Give = min(v.most.Give, max(part(feed.Ratio, feed.Cap)-band.Most, 0))
	}
	// A band that lay under the corridor would add to the swing if the meter were right after all. So the store rests instead.
	meteredCap := d.gain.meteredCap(now, feed)
	underCap := band.Least <= meteredCap.Most
	band.Least = min(band.Least, meteredCap.Most) // for the order that a cut needs all the same
	band.Most = max(min(band.Most, meteredCap.Least), band.Least)
	v.narrowed = d.conduct.narrow(band, v.most, &d.charge).minus(band)
	band = band.plus(v.narrowed)
	within := true
	if feed.Store.StopsLate() {
		band, within = d.leaveRoomForRise(now, v, band)
	}
	switch {
	case feed.Paused || feed.cutting() || !within || !underCap:
		v.reason = battery.NoBand
	case v.most == battery.Allowance{}:
		v.reason = battery.Overhangs
	}
	if v.reason == battery.InUse || d.holdsCut(now, feed) {
		v.Order = battery.Order{Low: band.Least, High: band.Most, Charge: d.charge.target(), Term: battery.Term}
	}
}

// leaveRoomForRise fits the band and the allowance of a store that stops late to the surge rating. It reports whether the ledgers cover that band.
//
// Such a store goes on taking for its lag after the load has risen. So it is never ordered to charge, and takes only what holds the feed
// at the band's bottom. When the load then jumps from its lowest to its highest, the feed carries
//
//	the bottom + the corridor's width + the allowance ≤ the rating
//
// With a cap of 6 MW, a rating of 1.25 and a corridor from 5.1 to 6 MW, the allowance is 1.5 MW however large the store is.
func (d *Dispatcher) leaveRoomForRise(now mono.Time, v *visit, band Range) (_ Range, within bool) {
	feed := &v.feed
	width := max(Narrowest(feed.Bounds)-d.spill(now, feed), v.band.corridor.Width())
	highest := part(feed.Ratio, feed.Cap) - width
	v.most.Take = min(v.most.Take, max(highest-band.Least, 0))
	// The bottom rises only as the higher allowances end. Those of an earlier leader are not known.
	if taken := d.takes.hull(Range{}, max(now.Add(-orderLife), d.cut)).Most; taken > 0 {
		highest = min(highest, feed.Rated-width-taken)
	}
	d.bottoms.note(now, Range{band.Least, band.Least}, 0, orderLife)
	bottom := max(min(band.Least, highest), 0)
	within = now.Sub(d.began) > orderLife && bottom >= d.bottoms.hull(band, now.Add(-orderLife)).Least
	v.needs = min(max(bottom, part(1/feed.Ratio, bottom+width), 1), feed.Cap)
	return Range{bottom, feed.Cap}, within
}

// Hear takes the outcome of an exchange.
func (d *Dispatcher) Hear(now mono.Time, outcome battery.Outcome) {
	d.orders.conclude(now, &outcome, d.noted)
	v := d.asked
	if outcome.Reading == nil || v == nil || v.Serial != outcome.Serial || now.Sub(v.sent) > battery.Transit {
		return
	}
	reading := *outcome.Reading
	d.asked, d.heard = nil, now
	store := v.feed.Store
	d.status.Statistical = !v.feed.Sealed
	d.status.Heard = store.Believes(&reading)
	if !d.status.Heard {
		d.status.Reason = battery.Impossible
		return
	}
	obeys := v.Order != (battery.Order{}) && reading.Holds.Term > 0 && reading.Holds.Matches(v.Order, v.feed.Cap)
	if obeys {
		d.orders.replace(v.needs)
	}
	if !reading.Unmetered {
		d.meter.take(now, &v.feed, &reading)
	}
	if !reading.Unmetered && now < d.meter.refused {
		d.status.Heard, d.status.Reason = false, battery.Mismetered
		return
	}
	if !reading.Unmetered && d.meter.doubtful() {
		d.status.Heard, d.status.Reason = false, battery.Unchecked
		return
	}
	d.status.Reading = reading
	if !reading.Unmetered {
		d.gain.take(now, &v.feed, &reading)
	}
	if failed := d.conduct.take(now, v, &reading); failed {
		d.meter.repeat.blame(now)
	}
	d.charge.take(now, v, &reading)
	if v.feed.Sealed {
		d.offset.take(now, v, &reading, d.inUse(v.sent.Add(-reading.Age), &v.feed))
	} else if d.meter.leads(now, &reading) {
		d.follower.take(now, &v.feed, &reading)
	}

	sure, reason := store.Sure(&reading)
	switch {
	case v.reason != battery.InUse:
		d.status.Reason = v.reason
	case !obeys && !store.ReadOnly:
		d.status.Reason = battery.Disobeys
	default:
		d.status.Reason = reason
		if reason == battery.InUse && v.most.Take < sure.Take && store.StopsLate() {
			d.status.Reason = battery.Overhangs
		}
		wanted := sure.Within(v.most)
		shown := wanted.Within(d.conduct.shown)
		if shown != wanted {
			d.status.Reason = battery.Unproven
		}
		d.extend(now, v, shown, min(reading.Holds.Term, battery.Term))
	}
}

// extend makes a new offer, for the term that is left of a confirmed order.
func (d *Dispatcher) extend(now mono.Time, v *visit, allowance battery.Allowance, term time.Duration) {
	if !v.feed.Sealed {
		d.status.Allowance, d.lapses = allowance, v.sent.Add(battery.Term)
		return
	}
	allowance.Give = d.charge.throttle(allowance.Give, v.feed.Store)
	partOf := func(watts site.Watts) float64 {
		steps := int64(float64(watts) / float64(v.band.peaks) * float64(fullLevel/giveStep))
		return min(float64(steps)/float64(fullLevel/giveStep), 1)
	}
	d.offer = StoreTerms{
		Take: partOf(allowance.Take), Give: partOf(allowance.Give), Stamps: v.band.stamps, Beyond: v.feed.Beyond,
		For: term - term/200, Ending: min(float64(d.charge.ending)/float64(max(v.band.corridor.Most, 1)), 1),
	}
	d.status.Allowance, d.lapses = allowance, v.sent.Add(term)
	d.takes.note(now, Range{-allowance.Give, allowance.Take}, 0, orderLife+battery.OldestReading)
}

// inUse returns the highest allowance that the nodes may have used since an instant. An earlier leader's is not known.
func (d *Dispatcher) inUse(since mono.Time, feed *Feed) battery.Allowance {
	if since.Sub(d.began) <= orderLife {
		most, _ := feed.lagged()
		return most
	}
	offered := d.takes.hull(Range{}, since.Add(-orderLife))
	return battery.Allowance{Take: offered.Most, Give: -offered.Least}
}

// spill returns what is set aside of each bound for the store's lag. It falls only once the last window has passed.
func (d *Dispatcher) spill(now mono.Time, feed *Feed) site.Watts {
	_, spill := feed.lagged()
	keep := Memory(feed.Bounds) + orderLife
	d.spills.note(now, Range{Most: spill}, time.Second, keep)
	return min(d.spills.hull(Range{}, now.Add(-keep)).Most, part(mostSpill, Narrowest(feed.Bounds)))
}

// Amend adds the store to a contract that has the site's bounds, and returns what it has taken off each of those for the store's lag.
func (d *Dispatcher) Amend(now mono.Time, contract *Contract, feed *Feed) (spill site.Watts) {
	spill = d.spill(now, feed)
	most, _ := feed.lagged()
	if most.Take == 0 && spill == 0 {
		return 0
	}
	for i := range contract.Bounds {
		contract.Bounds[i].Watts -= spill
	}
	terms := d.offer
	terms.Gives = most.Give > 0
	terms.Overhang = oldestBand + orderLife
	if feed.Store.StopsLate() { // Its band rises only as the earlier allowances end.
		terms.Overhang += orderLife
	}
	contract.Store = &terms
	return spill
}

// Status returns the account of the store.
func (d *Dispatcher) Status(now mono.Time) battery.Status {
	status := d.status
	if now.Sub(d.heard) > battery.Poll+2*battery.Transit {
		status.Heard, status.Reason = false, battery.Silent
	}
	if now >= d.lapses {
		status.Allowance = battery.Allowance{}
	}
	return status
}
