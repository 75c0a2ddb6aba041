package corridor

import (
	"math"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/battery"
)

// A store can take its orders and not follow them, as one in standby or one that heat has derated does. The invariant is that
//
//	once the feed has left the band while the store had power to spare, the store is counted on only for the power that it has shown since
//
// A sealed site's store must show that power without the nodes resting on it, or each trial would pass the limits again. So its band
// is made narrower than the corridor. With a corridor from 5 to 6 MW and nothing shown, the band begins at 5.25 MW:
//
//	the load rests at 5 MW        the store takes 0.25 MW, which becomes the allowance
//	the load rests at 4.75 MW     it takes 0.5 MW, and so on; where it can take no more, the feed is still within the corridor
//
// A load that rests at one edge would so fill or empty the store. So each side is tried only while the charge has not strayed far that way.
//
// An idle site never asks for the whole power. So a store that has only said that it rests, and has missed no order, is counted on as before
// once it has kept the narrower band for a minute.

const (
	// mostMisses is how many readings in a row must miss one edge. An honest store misses it only within its lag of a step.
	mostMisses = 4
	// A reading misses an edge by more than missBy of the narrowest bound and missGrain of the edge.
	missBy, missGrain = 0.1, 0.005
	// trialPart is the part of a band that is taken off each side on which the store has yet to show its power.
	trialPart = 0.25
	// trialCharge is how far a trial may take the charge from its target, or from the nearest to that which it has been.
	trialCharge = 0.1
	// trialLasts is for how long a store that has only been in standby must keep its narrower band.
	trialLasts = time.Minute
)

// conduct is the dispatcher's judgement of whether the store follows its orders.
type conduct struct {
	// shown is the most that it may be counted on for.
	shown battery.Allowance
	// rested is what it was counted on for before it said that it may not follow an order, until it misses one. exact is since when it has kept every band.
	rested battery.Allowance
	exact  mono.Time
	// The store has been seen to hold an order from since until seen. bands has those orders' bands, before any trial narrowed them.
	since, seen mono.Time
	bands       history
	// under and over count the readings that have missed each edge since the store last worked to hold that edge.
	under, over int
	// emptiest and fullest are the extremes of the charge that have been read.
	emptiest, fullest float64
}

func newConduct() conduct {
	return conduct{shown: battery.Allowance{Take: math.MaxInt64, Give: math.MaxInt64}, emptiest: 1}
}

// narrow returns the band in which the store is to show whatever it has yet to of an allowance.
func (c *conduct) narrow(band Range, wanted battery.Allowance, steering *charging) Range {
	trial, charge, target := part(trialPart, band.Width()), steering.average.mean, steering.target()
	if c.shown.Take < wanted.Take && charge < max(target, c.emptiest)+trialCharge {
		band.Least += trial
	}
	if c.shown.Give < wanted.Give && charge > min(target, c.fullest)-trialCharge {
		band.Most -= trial
	}
	return band
}

// take takes a reading, and reports whether that shows the store to have failed its orders.
func (c *conduct) take(now mono.Time, v *visit, r *battery.Reading) (failed bool) {
	if v.feed.Store.ReadOnly {
		*c = newConduct()
		return false
	}
	c.emptiest, c.fullest = min(c.emptiest, r.Charge), max(c.fullest, r.Charge)
	if r.Impaired {
		c.rested = c.rested.Beyond(c.shown)
		c.shown = battery.Allowance{}
	}
	if r.Impaired || r.Holds.Term == 0 {
		c.seen = 0
		return false
	}
	if c.seen == 0 || now.Sub(c.seen) > meterGap {
		c.since, c.exact = now, now
	}
	c.seen = now
	held := Range{r.Holds.Low, r.Holds.High}
	c.bands.note(now, held.minus(v.narrowed), 0, battery.OldestReading+2*battery.Transit)
	// The feed may have been read under any order since. A reading's age is its heartbeat's, and the meter's figure may be older.
	from := v.sent.Add(-battery.OldestReading - battery.Transit)
	if c.since > from {
		return false
	}

	band := c.bands.hull(held, from)
	slack := part(missBy, Narrowest(v.feed.Bounds)) + part(missGrain, band.Least)
	sure, _ := v.feed.Store.Sure(r)
	under, over := r.Feed < band.Least-slack, r.Feed > band.Most+slack
	if r.Feed < held.Least-slack || r.Feed > held.Most+slack {
		c.exact = now
	}
	if now.Sub(c.exact) >= trialLasts {
		c.shown = c.shown.Beyond(c.rested)
	}
	switch {
	case under && spares(-r.Giving, sure.Take):
		c.under++
	case over && spares(r.Giving, sure.Give):
		c.over++
	case under || over: // The load is further out than the store was said to bridge.
	default:
		c.credit(r.Giving, slack)
	}
	if max(c.under, c.over) < mostMisses {
		return false
	}
	c.shown, c.rested = battery.Allowance{}, battery.Allowance{}
	c.under, c.over = 0, 0
	return true
}

// credit takes the store's power from a reading in which the feed was within the band. Power within the slack may be only an offset.
func (c *conduct) credit(giving, slack site.Watts) {
	if -giving > slack {
		c.shown.Take, c.under = max(c.shown.Take, -giving), 0
	}
	if giving > slack {
		c.shown.Give, c.over = max(c.shown.Give, giving), 0
	}
}

// spares reports whether a store that works at some watts falls short of those that it is sure to have.
func spares(watts, sure site.Watts) bool {
	const reached = 0.9 // for the error of its own meter
	return sure > 0 && watts < part(reached, sure)
}
