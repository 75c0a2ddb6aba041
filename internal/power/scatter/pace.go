package scatter

import (
	"time"

	"splay/internal/base/site"
)

const (
	// paceDip is the part of the swing budget that the delays of all cohorts may take off the site.
	paceDip = 0.2
	// excessUse is the part of a lock's excess that they may take beside that. The excess shrinks as the lock breaks.
	excessUse = 0.55
	// withheldPart is the part of its highest draw that a job gives up for each second of delay, about.
	withheldPart = 0.8
	// A job whose cycle is under quickCycle does so for longer, by the difference up to regain. Its node loses its edges
	// while the limit is lowered and raised again, and the dip is over before other jobs can make up for it.
	quickCycle, regain = 1500 * time.Millisecond, 500 * time.Millisecond

	// A site whose draw moved by lostAt budgets in the last lostFor has no swing left to keep.
	// Its locks are broken at once, if that takes no longer than lostFor.
	lostAt  = 2
	lostFor = 15 * time.Second
)

// A pace releases the booked delays no faster than the band can absorb them. A delayed job
// computes at its floor, so delays that cost J joules in each second lower the draw by J watts.
type pace struct{ until site.Time } // when the delays so far will have had their time

// release returns the orders that are due, and that the pace has room for.
func (p *Planner) release(now site.Time, budget float64) (orders []Order) {
	// A cohort in step computes above its mean, and the top of the band would withhold that anyway.
	excess := 0.0
	for i := range p.jobs {
		if j := &p.jobs[i]; j.watched {
			j.booked = booking{}
		} else {
			excess = max(excess, j.booked.excess)
		}
	}
	watts := paceDip*budget + excess
	p.pace.until = min(max(p.pace.until, now), now.Add(time.Minute))
	for i := range p.jobs {
		j := &p.jobs[i]
		paced := j.booked.excess > 0
		if j.booked.delay == 0 || j.booked.due > now || paced && p.pace.until > now.Add(Interval) {
			continue
		}
		if paced {
			lasts := j.booked.delay + min(max(quickCycle-j.cycle(), 0), regain)
			p.pace.until = p.pace.until.Add(seconds(lasts.Seconds() * j.size * float64(j.model.High) * withheldPart / watts))
		}
		orders = append(orders, j.order(now))
		p.orders, p.delayed = p.orders+1, p.delayed+j.offset.Delay
	}
	return orders
}

// lost reports whether a lock of a period may be broken with no regard for the swing.
func (p *Planner) lost(period, unit float64) bool {
	return period*withholding < lostFor.Seconds() && pastSaving(p.trace.swing(lostFor), unit)
}

func pastSaving(swing, unit float64) bool { return swing > lostAt*site.SwingUnits*unit }
