package scatter

import (
	"cmp"
	"math"
	"slices"

	"splay/internal/base/site"
)

// Dips that rare pauses make, in thirds of the swing budget. Spreading them takes delays of many
// seconds, so it is done only as far as the swing promise needs.
const (
	deepestDip = 2.0 // one that is deeper is spread
	plannedDip = 1.6 // until it is no deeper than this
	passingDip = 1.1 // what the delays may take off the site meanwhile, if there is time
)

// worthwhileDip is the most of a dip that a partial plan may leave.
const worthwhileDip = 0.65

// withholding is the seconds at the floor that a second of delay takes, about.
const withholding = 1.55

// considerPauses books delays for jobs that take their rare pauses together. It
// does so after the first: by the second, the promise would be broken again.
func (p *Planner) considerPauses(now site.Time, c *cohort, unit float64) {
	moving := slices.ContainsFunc(c.waves, func(w *wave) bool {
		j := w.job
		return j.booked.delay > j.cycle() || j.flying && j.offset.Delay > j.cycle()
	})
	if !c.ripen(now, c.shape.dip > deepestDip*unit && !moving && !c.stalled(), unit) || tooOld(p.age, c.period) {
		return
	}
	paused := 1 - c.duty // the part of a period
	mean := c.swing * paused
	c.slot(min(mean/(mean+plannedDip*unit), 1))
	shifts := math.Ceil((mean + c.shape.dip) / (mean + plannedDip*unit))
	affordable := p.affordableShifts(now, c, unit)
	if affordable < shifts {
		c.inShifts(paused, affordable)
	} else if !c.takeTurns(paused, shifts, unit) {
		return
	}
	// Only a swing that has passed its budget comes before the jobs' credit.
	overdrawn := math.IsInf(affordable, 1)
	if !overdrawn {
		partial := affordable < shifts
		for _, w := range c.waves {
			if most := max(w.job.credit(now), 0) * w.job.cycle().Seconds() / c.period; w.delay > most {
				w.delay, partial = most, true
			}
		}
		if partial && c.shapeAfter(c.period, true).dip > worthwhileDip*c.shape.dip {
			return
		}
	}

	var cost, credit float64
	for _, w := range c.waves {
		cost += w.delay * w.swing / c.swing
		credit += w.job.credit(now) * w.swing / c.swing
	}
	if credit >= cost+lockReserve {
		c.queueDelays(now, cost, unit)
	}
}

// affordableShifts returns how many shifts are worth their delay. That is any number
// if the swing has passed its budget. If not, ballast is filling the dips, and the
// energy that the delays withhold must not exceed what has been burnt so far:
//
//	swing × pause × (shifts − 1) / 2 ≤ (dip − deepestDip) × pause × pauses so far
//
// However long the jobs go on, that wastes at most about twice the least possible.
func (p *Planner) affordableShifts(now site.Time, c *cohort, unit float64) float64 {
	first := now
	for _, w := range c.waves {
		if at := w.alarm().at; at != 0 {
			first = min(first, at)
		}
	}
	if p.breached >= first {
		return math.Inf(1)
	}
	pauses := 1 + math.Floor(now.Sub(first).Seconds()/c.period)
	dip := c.shape.dip + c.swing*(1-c.duty)
	return math.Floor(1 + 2*pauses*(dip-deepestDip*unit)/c.swing)
}

// inShifts replaces the delays by those of some shifts that pause one after another.
func (c *cohort) inShifts(paused, shifts float64) {
	before := 0.0
	byDelay := slices.Clone(c.waves)
	slices.SortStableFunc(byDelay, func(a, b *wave) int { return cmp.Compare(a.delay, b.delay) })
	for _, w := range byDelay {
		w.delay = math.Floor(before/c.swing*shifts) * paused * 1.05
		before += w.swing
	}
}

// takeTurns tries to replace the even delays by shifts, which saves half a pause.
// It reports whether either will do.
func (c *cohort) takeTurns(paused, shifts, unit float64) bool {
	even := make([]float64, len(c.waves))
	for i, w := range c.waves {
		even[i] = w.delay
	}
	if c.inShifts(paused, shifts); c.shapeAfter(c.period, true).dip < 1.1*plannedDip*unit && shifts*paused < 1 {
		return true
	}
	for i, w := range c.waves {
		w.delay = even[i]
	}
	return c.shapeAfter(c.period, true).dip < 0.85*c.shape.dip
}

// queueDelays books the delays so that few run at once, since a job at its floor
// draws no more than one that pauses; but all before the next pause is due.
func (c *cohort) queueDelays(now site.Time, cost, unit float64) {
	left := 0.0
	for _, w := range c.waves {
		until := c.duty - w.phase
		if w.guessed() { // its circle holds the time since the pause as well
			until -= w.phase
		}
		left += 0.9 * until * w.swing / c.swing
	}
	room := max(passingDip*unit, cost*c.swing*withholding/max(left, 0.3))

	type running struct{ until, swing float64 }
	var withheld []running // the first to end first
	var at, load float64
	longest := slices.Clone(c.waves)
	slices.SortStableFunc(longest, func(a, b *wave) int { return cmp.Compare(b.delay, a.delay) })
	for _, w := range longest {
		j, delay := w.job, w.delay*c.period
		// The swing may need a longer delay than the credit covers. Enough is left to break a lock.
		j.spend(now, max(cost, min(overrun*delay/j.cycle().Seconds(), j.credit(now)-lockReserve)))
		if delay < 0.1 {
			continue
		}
		for ; len(withheld) > 0 && load+w.swing > room; withheld = withheld[1:] {
			at, load = withheld[0].until, load-withheld[0].swing
		}
		next := running{at + delay*withholding, w.swing}
		place, _ := slices.BinarySearchFunc(withheld, next, func(a, b running) int { return cmp.Compare(a.until, b.until) })
		withheld, load = slices.Insert(withheld, place, next), load+w.swing
		j.booked, j.cures = booking{delay: seconds(delay), due: now.Add(seconds(at))}, c.shape.ripple
	}
}
