package corridor

import (
	"math"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/battery"
)

// A store keeps the charge that the largest rise could use, and the room for the largest fall. The feed follows a step of D watts
// at some slope, so the store bridges D² ÷ (2 × slope) joules: 3 MW under a budget of 1 MW a minute take about 390 MJ.
// Where it cannot hold both, they share it in proportion. Nothing here bears on the invariant.

const (
	// chargeOver is the time constant of each of the two stages that smooth the charge, so that limits do not follow a giant's cycle.
	chargeOver = 3 * time.Second
	// What a store gives falls from all to nothing as its charge sinks under the reserve by throttleOver of that power.
	throttleOver = 12 * time.Second
	// mostDrain is the part of the cap at which the reserve sinks. So the jobs gain next to nothing from a store that is emptied.
	mostDrain = 0.002
)

// charging is where a dispatcher steers the charge. All its charges are parts of the whole.
type charging struct {
	// aim is the charge that suits the site's present draw. It is nil until the first reading.
	aim *float64
	// reserve is the charge under which the store gives less, so that the jobs draw no more than the feed brings.
	reserve float64
	average average
	// ending is the draw of the jobs whose end is so near that the band is to come down now.
	ending site.Watts
	// discharges says that the target must never be over the charge.
	discharges bool
}

// take takes a reading.
func (c *charging) take(now mono.Time, v *visit, r *battery.Reading) {
	feed, store := &v.feed, v.feed.Store
	margin := store.Margin()/store.Joules + store.ChargeError
	lowest := min(margin+float64(v.most.Give)*throttleOver.Seconds()/store.Joules, 0.5)
	highest := max(1-margin, 0.5)

	draw := r.Feed
	if v.band != nil {
		draw = v.band.corridor.Most
	}
	bridged := func(step site.Watts) float64 {
		watts := float64(min(max(step, 0), store.Power))
		return watts * watts / (2 * feed.slope()) / store.Joules
	}
	rise, fall := bridged(feed.Cap-draw), store.Efficiency*bridged(draw-feed.Floors/2)
	fits := min((highest-lowest)/max(rise+fall, 1e-9), 1)
	aim := min(max(0.5, lowest+fits*rise), highest-fits*fall)

	discharges := feed.Sealed && store.StopsLate()
	afresh := c.aim == nil || discharges && !c.discharges
	if c.aim == nil {
		c.reserve = min(r.Charge, highest)
		if r.Holds.Term > 0 {
			c.reserve = min(c.reserve, r.Holds.Charge)
		}
	}
	elapsed := min(now.Sub(c.average.at), battery.Term).Seconds()
	c.reserve = min(c.reserve, max(aim, c.reserve-mostDrain*float64(feed.Cap)*elapsed/store.Joules))
	c.average.note(now, r.Charge, chargeOver)

	// A band that falls ahead of an end uses up the charge just as that comes.
	spare := max(c.average.mean-margin, 0) * store.Joules
	notice := min(math.Sqrt(2*spare/feed.slope()), float64(store.Power)/feed.slope())
	if c.ending > 0 { // The charge is going as planned.
		notice = float64(store.Power) / feed.slope()
	}
	c.ending = feed.Ending(time.Duration(min(notice, LongestWindow.Seconds()) * float64(time.Second)))
	if 4*c.ending < Narrowest(feed.Bounds) {
		c.ending = 0
	}

	inherited := c.aim == nil && r.Holds.Term > 0
	c.discharges = discharges
	switch {
	case c.discharges && c.aim == nil && r.Units < store.Units: // A unit that returns may be emptier than any that can be read.
		c.reserve = 0
	case c.discharges && afresh && !inherited:
		c.reserve = max(min(c.reserve, r.Charge-store.ChargeError), 0)
	case c.discharges: // The store does not discharge past its target. To take the error off again would lower that each time it was reached.
		c.reserve = min(c.reserve, r.Charge)
	case c.ending > 0:
		c.reserve, aim = lowest, lowest
	default:
		c.reserve = max(c.reserve, lowest)
	}
	c.aim = &aim
}

// target returns the charge to order.
func (c *charging) target() float64 {
	if c.discharges {
		return c.reserve
	}
	return max(c.reserve, *c.aim)
}

// throttle returns how much of what the store could give it is to give. Higher limits draw the charge down, and that lowers them again.
func (c *charging) throttle(give site.Watts, store *battery.Description) site.Watts {
	short := max(c.reserve-c.average.mean, 0) * store.Joules
	return max(give-site.Watts(short/throttleOver.Seconds()), 0)
}
