package record

import (
	"math"
	"slices"
	"time"

	"splay/internal/lab/agenda"
	"splay/internal/lab/scenario"
)

const (
	// A curtailment may be begun so much early.
	curtailAhead = 5 * time.Second
	// A rise in the other load is answered within meterAnswers of the meter's showing it, and a fault of the
	// meter within meterMissed. What is kept for the load has followed a fall within meterSettles.
	meterAnswers, meterMissed, meterSettles = 15 * time.Second, 35 * time.Second, 2 * time.Minute
	// meterError is the part of the cap by which a measured load may be out.
	meterError = 0.005
)

// standingCaps returns, by row, the cap as set_cap has ordered it.
func (r *Run) standingCaps() []float64 {
	caps := slices.Repeat([]float64{r.Scenario.Site.CapW}, len(r.Power))
	for _, order := range r.capOrders() {
		for i := r.rowAt(order.at); i < len(caps); i++ {
			caps[i] = order.to
		}
	}
	return caps
}

// curtailedCaps returns, by row, the lowest curtailment that is due, or +Inf. One that has been ordered
// in good time is due on its ramp whatever fails. Any other has as long as a lowered cap.
func (r *Run) curtailedCaps() []float64 {
	curtailed, standing := slices.Repeat([]float64{math.Inf(1)}, len(r.Power)), r.allowedCaps()
	for e := range r.events {
		if e.Do != scenario.Curtail {
			continue
		}
		for i := r.rowAt(r.dueAfter(e.Ordered()) + Interval); i < len(curtailed); i++ {
			curtailed[i] = min(curtailed[i], max(e.Curtailed(standing[i], startOf(i)), e.Curtailed(standing[i], startOf(i+1))))
		}
	}
	return curtailed
}

// knownLoad returns the least that the other load has been for as long as the meter takes to show it.
func (r *Run) knownLoad(at time.Duration) float64 {
	s := r.Scenario
	m := s.Site.Meter
	if m == nil {
		return 0
	}
	from := at - meterAnswers - scenario.Millis(m.LagMS) - scenario.Seconds(3*m.EveryS)
	answering := stretch{from, at}
	known, _ := s.Metered(at)
	for e, when := range r.events {
		switch {
		case e.Do == scenario.BadMeter && when.touches(answering):
			from, known = min(from, at-meterMissed), min(known, m.MostW)
		case e.Target.ControllerCount() > 0 && (stretch{when.from, min(when.to, r.leaderBack(e)) + meterMissed}).touches(stretch{at, at}):
			// The leader alone follows the meter, and a new one begins again.
			from = min(from, when.from-(at-answering.from))
		}
	}
	for t := max(from, 0); t < at; t += time.Second {
		then, _ := s.Metered(t)
		known = min(known, then)
	}
	if from < 0 {
		known = min(known, m.MostW)
	}
	return known
}

// leaderBack returns when there can be a leader again during a fault of controllers.
func (r *Run) leaderBack(e *scenario.Event) time.Duration {
	if 2*e.Target.ControllerCount() >= r.Scenario.Site.Controllers {
		return agenda.Never
	}
	return scenario.Seconds(e.AtS) + cutAfterFault
}

// judgeLowering holds the grants and the other load under the cap, and the draw too under a curtailment,
// which no rating applies to. The floors are never a breach.
func (r *Run) judgeLowering(p *Promise) {
	s := r.Scenario
	if !s.Lowers() {
		return
	}
	curtailed, excused, floors, slack := r.curtailedCaps(), r.excuses(false), float64(s.Floors()), 0.0
	if s.Site.Meter != nil {
		slack = meterError * s.Site.CapW
	}
	left := func(i int, capW float64) float64 { return max(capW-r.knownLoad(startOf(i))+slack, floors) }
	r.everyRow(p, "grants over a curtailment", func(i int, row *Row) bool { return exceeds(float64(row.GrantedW), left(i, curtailed[i])) })
	r.everyRow(p, "draw over a curtailment", func(i int, row *Row) bool { return exceeds(row.PeakW-excused[i], left(i, curtailed[i])) })
	r.everyRow(p, "grants and other load over the cap", func(i int, row *Row) bool {
		return s.Site.Meter != nil && exceeds(float64(row.GrantedW), left(i, float64(row.CapW)))
	})
}

// loweringAllowances returns the swing that is the size of a change in the cap. A ramp excuses only as
// much as it has moved. A meter's lag and its noise excuse nothing.
func (r *Run) loweringAllowances() (list []allowance) {
	s := r.Scenario
	if !s.Lowers() {
		return nil
	}
	standing, floors, last := r.standingCaps(), float64(s.Floors()), s.Site.CapW
	for i := range r.Power {
		capW := standing[i]
		for e := range r.events {
			if e.Do == scenario.Curtail {
				capW = min(capW, e.Curtailed(standing[i], startOf(i)))
			}
		}
		if capW = max(capW, floors); capW != last && standing[i] == standing[max(i-1, 0)] {
			list = append(list, allowance{stretch{startOf(i) - curtailAhead, startOf(i) + recovery}, math.Abs(capW - last)})
		}
		last = capW
	}
	m := s.Site.Meter
	if m == nil {
		return list
	}
	list = append(list, allowance{stretch{0, meterSettles}, math.Abs(m.MostW - m.OtherW)})
	for e, when := range r.events {
		switch e.Do {
		case scenario.AddLoad:
			list = append(list, allowance{stretch{when.from, when.from + meterSettles}, e.LoadW}, allowance{stretch{when.to, when.to + meterSettles}, e.LoadW})
		case scenario.BadMeter:
			list = append(list, allowance{stretch{when.from, when.to + meterSettles}, math.Abs(m.MostW - m.OtherW)})
		default:
		}
	}
	return list
}
