package corridor

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/battery"
)

// A ledger bounds how far the draw moves, and need not know where it is. A store's band must. Nodes' bases are stated at their
// highest, and a silent node may be off, so the true corridor can lie beside the stated one. A store that held the feed
// outside the true corridor would add that offset to the swing as soon as it stopped.
//
// So the band is only what lies within the true corridor for every offset that is still possible. The store's own meter rules
// offsets out. With bases of 600 kW and a stated corridor from 5,000 to 5,900 kW, the offset is at first from −600 to 0:
//
//	the load is read at 5,700    the offset is at least −200
//	the load is read at 4,850    it is at most −150, and the band is from 4,850 to 5,700
//
// That assumes that the offset stays as it is. All is learnt afresh if the readings contradict that, or many nodes fall silent or return.

const (
	// watchFor is how long the load is watched before any allowance is used, unless the offset can only be 0. An allowance hides the corridor's edges.
	watchFor = 8 * time.Second
	// The watch begins again once the readings are out by outBy of the narrowest bound, or the silent nodes' floors have changed by silentBy of it.
	outBy, silentBy = 0.05, 0.1
	// mostBias is the part of the draw by which the meter may differ from all that the nodes could draw, and still be followed.
	mostBias = 0.1
)

// offset is what is known of how far the true corridor lies above the stated one.
type offset struct {
	// since is when the watch began, or 0, and silent is the floors of the nodes that were silent then.
	since  mono.Time
	silent site.Watts
	// seen is the range of offsets that the readings allow, if read says that there have been any.
	seen Range
	read bool
	// corridors are the recent ones, and loads the readings that wait for the corridor of their time to be told.
	corridors history
	loads     []load
}

// load is a reading of the nodes' draw, and the most that allowances then let that be outside the corridor.
type load struct {
	from, to mono.Time
	watts    site.Watts
	allowed  battery.Allowance
}

// band returns the band that is within the true corridor, and whether there is one yet.
func (o *offset) band(now mono.Time, stated *siteBand, narrowest site.Watts) (band Range, known bool) {
	o.corridors.note(now, stated.corridor, Interval, battery.OldestReading+4*oldestBand)
	if changed := stated.silent - o.silent; o.since == 0 || max(changed, -changed) > part(silentBy, narrowest) {
		o.restart(now, stated)
	}
	possible := stated.offsets
	if o.read {
		possible = possible.within(o.seen)
		if -possible.Width() > part(mostBias, stated.corridor.Most) { // It is misread, and the band would lie far from the load.
			return Range{}, false
		}
		if possible.Width() < 0 { // The meter is biased, or sees other loads.
			possible = o.seen
		}
	}
	band = Range{stated.sure.Least + max(possible.Most, possible.Least), stated.sure.Most + min(possible.Least, possible.Most)}
	watched := now.Sub(o.since) >= watchFor || stated.offsets == Range{} && possible == Range{}
	return band, watched && band.Width() >= 0
}

func (o *offset) restart(now mono.Time, stated *siteBand) {
	o.since, o.silent, o.read = now, stated.silent, false
	o.loads = nil
}

// take takes a reading, and the highest allowances that may be in use.
func (o *offset) take(now mono.Time, v *visit, r *battery.Reading, allowed battery.Allowance) {
	if v.band == nil || r.Unmetered || o.since == 0 {
		return
	}
	o.loads = slices.DeleteFunc(o.loads, func(l load) bool { return now.Sub(l.to) > 2*oldestBand })
	if from := v.sent.Add(-r.Age); from >= o.since {
		o.loads = append(o.loads, load{from: from, to: now, watts: r.Feed + r.Giving, allowed: allowed})
	}
	for len(o.loads) > 0 && now.Sub(o.loads[0].to) >= oldestBand {
		l := o.loads[0]
		o.loads = o.loads[1:]
		corridor := o.corridors.hull(v.band.corridor, l.from.Add(-oldestBand))
		allows := Range{l.watts - l.allowed.Give - corridor.Most, l.watts + l.allowed.Take - corridor.Least}
		if o.read {
			allows = allows.within(o.seen)
		}
		o.seen, o.read = allows, true
		if -o.seen.Width() > part(outBy, Narrowest(v.feed.Bounds)) {
			o.restart(now, v.band)
		}
	}
}
