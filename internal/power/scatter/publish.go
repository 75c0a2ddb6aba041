package scatter

import (
	"cmp"
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
)

// publish completes the view and makes it the current one.
func (p *Planner) publish(view *View, cohorts []*cohort) {
	// One pause has no period, and may never come again.
	cohorts = slices.DeleteFunc(cohorts, func(c *cohort) bool { return c.waves[0].guessed() })
	slices.SortStableFunc(cohorts, func(a, b *cohort) int { return cmp.Compare(b.swing, a.swing) })
	for _, c := range cohorts[:min(len(cohorts), MaxCohorts)] {
		view.Cohorts = append(view.Cohorts, c.describe(float64(view.Unit)))
	}
	view.Spectrum = p.trace.spectrum(cohorts, samples)
	view.Orders, view.Delayed = p.orders, p.delayed

	var cycle time.Duration
	if len(cohorts) > 0 {
		cycle = cohorts[0].waves[0].job.cycle()
	}
	jobs := float64(max(view.Jobs, 1))
	enforce := newLoop("enforce", p.enforce, Configured, cycle)
	enforce.Corrected = float64(view.Predicted) / jobs
	scatter := newLoop("scatter", p.age+orderLead, Measured, cycle)
	scatter.BackedOff = p.age.Seconds() > oldestInput || len(cohorts) > 0 && tooOld(p.age, cohorts[0].period)
	if !scatter.BackedOff {
		scatter.Corrected = float64(view.Rhythmic) / jobs
	}
	view.Loops = []Loop{enforce, newLoop("allocate", p.allocate, PartlyMeasured, cycle), scatter}
	p.view = view
}

func (c *cohort) describe(unit float64) Cohort {
	described := Cohort{
		Period: seconds(c.period), Cycles: c.waves[0].pulses, Jobs: len(c.waves),
		Swing: site.Watts(c.swing), Ripple: site.Watts(c.shape.ripple), Chance: math.Sqrt(c.square) / c.swing,
		Scattering: c.scattering(),
	}
	if c.waves[0].rare {
		described.Cycles = c.waves[0].job.model.Every
	}
	described.Order, described.Wheel = c.coherence()
	described.Locked = c.locked(unit) || c.clustered(slices.Max(described.Order[:])/described.Chance, unit)
	return described
}

// clustered reports a lock in several clusters, given how many times chance the highest order parameter is.
// Their swings partly cancel, so that the variance alone could be chance's, but no such order could.
func (c *cohort) clustered(order, unit float64) bool {
	return order > 3.5 && c.shape.variance > c.chance && c.shape.ripple > unit/2
}

func newLoop(name string, lag time.Duration, source LagSource, period time.Duration) Loop {
	loop := Loop{Name: name, Lag: lag, Source: source, Period: period}
	for m := range loop.Attractive {
		loop.Attractive[m] = period / time.Duration(2*(m+1))
	}
	return loop
}
