package scatter

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/rhythm"
)

// Sizes of ripple, in units of U.
const (
	tidyAbove = 1.0 // a cohort is evened out above this, if that is cheap
	// A plan may leave leftRipple to save delay. Delays grow with the period, so
	// it leaves one more for each leftPeriod seconds of that, up to mostLeft.
	leftRipple, leftPeriod, mostLeft = 0.2, 50, 0.7
)

const (
	// The site is in step once its variance is excessFrom times that of chance.
	// The worst cohorts are then scattered until it would be excessTo times.
	excessFrom, excessTo = 1.7, 1.1
	// So is a cohort whose parts' variances add up to opposedFrom times that of
	// chance, if their deviation is at least opposedLeast times U.
	opposedFrom, opposedLeast = 3, 0.3

	// Tidying costs tidyPrice times its delay in credit, so that it takes at most
	// a quarter of a percent of the time, and leaves enough to break a lock.
	tidyPrice   = 8
	lockReserve = 1.0

	// wholeLock is the part of a cohort's summed swing from which its ripple shows
	// that nearly every report is of the lock, so that slow jobs need not wait a period.
	wholeLock = 0.85

	leastDelay = 8 * time.Millisecond
	// orderLead is how long an order is given to be committed and to reach its nodes.
	orderLead = 600 * time.Millisecond
	// oldestInput is the lag, in seconds and in cycles, past which phases are
	// too uncertain to act on, however they are carried forward.
	oldestInput, oldestInputCycles = 15, 30
)

// blame marks the cohorts that make the site swing more than chance would.
func blame(cohorts []*cohort) {
	var variance, chance float64
	for _, c := range cohorts {
		variance, chance = variance+c.shape.variance, chance+c.chance
	}
	if variance <= excessFrom*chance {
		return
	}
	worst := slices.Clone(cohorts)
	slices.SortStableFunc(worst, func(a, b *cohort) int {
		return cmp.Compare(b.shape.variance-b.chance, a.shape.variance-a.chance)
	})
	for _, c := range worst {
		if variance <= excessTo*chance || c.shape.variance <= excessFrom*c.chance {
			return
		}
		c.urgent = true
		variance -= c.shape.variance
	}
}

// tooOld reports whether inputs of that age say too little about such a period.
func tooOld(age time.Duration, period float64) bool {
	return age.Seconds() > min(oldestInput, oldestInputCycles*period)
}

// consider books delays for a cohort that needs them and is ready for them.
func (p *Planner) consider(now site.Time, c *cohort, unit float64) {
	// Feeders that swing against each other look flat together, yet each is throttled.
	c.urgent = c.urgent || c.apart > opposedFrom*c.chance && c.apart > opposedLeast*opposedLeast*unit*unit
	wanting := c.urgent || c.shape.ripple > tidyAbove*unit
	if !c.ripen(now, wanting && !c.busy(unit), unit) || len(c.waves) < 2 || tooOld(p.age, c.period) {
		return
	}

	fill := max(1-min(leftRipple+c.period/leftPeriod, mostLeft)*unit/c.swing, 0.5)
	after := 0.0
	// Delays within the credit cannot spread a lull that is longer than they are. The swing comes first.
	overdrawn := c.urgent && p.breached == now && c.waves[0].lull() > mostCredit*c.waves[0].cycle
	for i := range c.parts {
		c.parts[i].slot(fill)
		for _, w := range c.parts[i].waves {
			if !overdrawn {
				w.afford(now, c.period)
			}
		}
		after += c.parts[i].shapeAfter(c.period, true).variance
	}
	var cost, credit float64 // in cycles, weighted by swing
	for _, w := range c.waves {
		cost += w.delay * c.period / w.cycle * w.swing / c.swing
		credit += w.job.credit(now) * w.swing / c.swing
	}
	price, reserve := 1.0, 0.0
	if !c.urgent {
		price, reserve = tidyPrice, lockReserve
	}
	if overdrawn { // but only once, until the credit has been earned again
		reserve = lockReserve - cost
	}
	if credit-price*cost < reserve || after > max(c.shape.variance, c.apart)/2 {
		return
	}

	cycle := c.waves[0].job.cycle()
	// The lock must be that wide by itself, or the dip of one abrupt scattering would excuse the next.
	abrupt := pastSaving(c.shape.ripple, unit) && c.locked(unit) && p.lost(c.period, unit)
	excess := max(excessUse*c.shape.ripple*(1-c.duty), 1)
	if abrupt {
		excess = 0
	}
	for _, w := range c.waves {
		j := w.job
		j.spend(now, overrun*w.delay*c.period/w.cycle+(price-1)*cost)
		if c.urgent {
			j.keptUntil = now.Add(keptCycles * cycle)
		}
		if delay := seconds(w.delay * c.period); delay >= leastDelay && !j.flying {
			j.booked = booking{delay: delay, excess: excess, abrupt: abrupt}
			j.cures = c.shape.ripple
		}
	}
}

// overtakes reports whether a ripple is news beside an earlier one.
func overtakes(ripple, earlier, unit float64) bool { return ripple > 2*earlier+unit }

// ripen raises or clears the cohort's alarm, and reports whether it has stood
// for a period. A lock shows in each job's report only at that job's next start,
// and a plan made from half of them would be worse than none. So is one made on
// the heels of another, from the speeds that the jobs had while in step.
func (c *cohort) ripen(now site.Time, wanting bool, unit float64) bool {
	ripe := 0.0
	for _, w := range c.waves {
		switch a := w.alarm(); {
		case !wanting:
			*a = alarm{}
		case a.at == 0 || a.ripple < 2*unit && overtakes(c.shape.ripple, a.ripple, unit):
			*a = alarm{now, c.shape.ripple}
		case now.Sub(a.at) > w.unreported() || !w.rare && c.shape.ripple > wholeLock*c.swing && now.Sub(a.at) > rhythm.LongCompute:
			ripe += w.swing
		}
	}
	return ripe > 0.75*c.swing
}

// busy reports whether an earlier plan has yet to show in the reports. One that
// a far worse ripple has overtaken is given up.
func (c *cohort) busy(unit float64) bool {
	for _, w := range c.waves {
		if j := w.job; overtakes(c.shape.ripple, j.cures, unit) {
			j.booked, j.flying = booking{}, false
		}
	}
	return c.scattering()
}

func (c *cohort) scattering() bool {
	moving := 0.0
	for _, w := range c.waves {
		if w.job.flying || w.job.booked.delay > 0 {
			moving += w.swing
		}
	}
	return moving > 0.02*c.swing
}

// order turns the job's booking into an offset. As a rule it begins with the
// job's next compute phase, so that a cohort's delays do not all fall at once.
func (j *job) order(now site.Time) Order {
	from := now.Add(orderLead)
	if !j.booked.abrupt {
		early := j.model.Exchange / 2
		from = j.startAfter(from.Add(early)).Add(-early)
	}
	j.offset = rhythm.Offset{Seq: j.offset.Seq + 1, Delay: j.booked.delay, From: from}
	j.flying, j.booked = true, booking{}
	return Order{Job: j.id, Offset: j.offset}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
