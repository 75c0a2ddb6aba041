package roofline

import (
	"cmp"

	"splay/internal/lab/scenario"
)

// payment says which watts count against the cap.
type payment int

const (
	drawn   payment = iota // what a card draws; every part of a phase may have its own limit
	allowed                // what its limit allows, with the stated overshoot; a card has one limit for a phase
)

// idleW returns what a card with no job costs.
func (p payment) idleW(a *scenario.Accelerator) float64 {
	if p == allowed {
		return a.FloorW * (1 + a.Overshoot)
	}
	return a.IdleW
}

// part is a stretch of one natural draw, and its share of a job's time at full speed.
type part struct{ share, naturalW float64 }

// cost is what one card spends on some work under one limit.
type cost struct{ seconds, joules float64 }

// saving is a step from one way of running a card to the next slower one.
type saving struct{ watts, speed float64 }

// frontier is the most speed that a card can have for each mean cost in watts. It is concave:
// each saving loses more speed for a watt than the one before.
type frontier struct {
	watts, speed float64 // at the fastest
	savings      []saving
}

// frontierOf returns the frontier of a card of one kind, in a job that has these phases.
//
// A second of the job's work takes T = Σ seconds and J = Σ joules over its phases, so that its speed is
// 1/T and its cost J/T. From the fastest, the best next step is the change in one phase with the least
// ΔJ/ΔT, and that saves watts as long as ΔJ/ΔT < J/T.
func frontierOf(s *scenario.Scenario, kind *scenario.Kind, g *scenario.Group, phases [][]part, pay payment) frontier {
	var options [][]cost
	for _, phase := range phases {
		if pay == allowed {
			options = append(options, costs(s, kind, g, phase, pay))
			continue
		}
		for i := range phase {
			options = append(options, costs(s, kind, g, phase[i:i+1], pay))
		}
	}
	// Each phase begins with its first option, the peak. One that is as fast and cheaper has a slope of −∞.
	chosen, total := make([]cost, len(options)), cost{}
	for i := range options {
		chosen[i] = options[i][0]
		total = cost{total.seconds + chosen[i].seconds, total.joules + chosen[i].joules}
	}
	f := frontier{watts: total.joules / total.seconds, speed: 1 / total.seconds}
	for {
		const rounding = 1e-9
		phase, next, least := -1, cost{}, total.joules/total.seconds*(1-rounding)
		for i, now := range chosen {
			for _, c := range options[i] {
				if slope := (c.joules - now.joules) / (c.seconds - now.seconds); c.seconds >= now.seconds && slope < least {
					phase, next, least = i, c, slope
				}
			}
		}
		if phase < 0 {
			return f
		}
		after := cost{total.seconds + next.seconds - chosen[phase].seconds, total.joules + next.joules - chosen[phase].joules}
		f.savings = append(f.savings, saving{total.joules/total.seconds - after.joules/after.seconds, 1/total.seconds - 1/after.seconds})
		chosen[phase], total = next, after
	}
}

// costs returns what some parts cost under the peak, and under each lower limit at which their speed has a corner.
func costs(s *scenario.Scenario, kind *scenario.Kind, g *scenario.Group, parts []part, pay payment) []cost {
	a, curve, scale := &kind.Accelerator, s.CurveOf(g), s.Scale(kind)
	obeys := 1 + *cmp.Or(kind.Actual.Overshoot, &a.Overshoot)
	// The hungriest of a job's n cards sets its pace, and needs 1 + spread (n − 1)/(n + 1) times the watts of an average one.
	n := float64(g.Accelerators)
	useful := obeys / (1 + kind.Actual.CardSpread*(n-1)/(n+1)) // an average card's watts, for each watt of the limit

	limits := []float64{a.PeakW, a.FloorW}
	for _, p := range parts {
		full := p.naturalW * scale / useful
		limits = append(limits, full)
		for _, point := range curve {
			limits = append(limits, point[0]*full)
		}
	}
	all := make([]cost, len(limits))
	for i, limit := range limits {
		limit = min(max(limit, a.FloorW), a.PeakW)
		for _, p := range parts {
			const slowest = 1e-6
			watts, speed := p.naturalW*scale, 1.0
			if limit*useful < watts {
				watts, speed = limit*useful, max(curve.Speed(limit*useful/watts), slowest)
			}
			if pay == allowed {
				watts = max(limit*useful/obeys, a.FloorW) * (1 + a.Overshoot) // the other cards keep pace on lower limits
			}
			all[i].seconds += p.share / speed
			all[i].joules += p.share / speed * watts
		}
	}
	return all
}

// phasesOf returns the phases of a job that spends a share of its time in long pauses.
func phasesOf(g *scenario.Group, duty, paused float64) [][]part {
	shape := g.Shape
	if len(shape) == 0 {
		shape = scenario.Shape{{1, 1}}
	}
	var computing []part
	for _, p := range shape {
		computing = append(computing, part{(1 - paused) * duty * p[0], p[1] * g.ComputeW})
	}
	return [][]part{computing, {{(1 - paused) * (1 - duty), g.ExchangeW}}, {{paused, g.PauseW()}}}
}
