package record

import (
	"fmt"
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
	"splay/internal/power/guard"
)

// cardExcuse is how long a card that could not be lowered is excused after it has recovered.
const cardExcuse = time.Second

// excuses returns, by row, the watts of the draw that no scheduler could have
// prevented: all of it until a guard must have undone a reset of the limits, and the range of each card
// that cannot be lowered. If oneNode, it counts one node's cards alone.
func (r *Run) excuses(oneNode bool) []float64 {
	excused, widest, actuation := make([]float64, len(r.Power)), 0.0, time.Duration(0)
	for _, kind := range r.Scenario.AllKinds() {
		a := &kind.Accelerator
		widest = max(widest, (a.PeakW-a.FloorW)*(1+a.Overshoot))
		actuation = max(actuation, scenario.Millis(a.ActuationMS))
	}
	for e, when := range r.events {
		watts := widest
		switch {
		case e.Do == scenario.ResetLimits:
			watts, when = math.Inf(1), stretch{max(0, when.from-Interval), when.to + guard.AuditBy + actuation}
		case !e.Do.HitsOneCard():
			continue
		case oneNode:
			when.to += cardExcuse
		default:
			watts, when.to = widest*float64(r.nodesHit(e)), when.to+cardExcuse
		}
		for i := r.rowAt(when.from + Interval - 1); i < r.rowAt(when.to+Interval); i++ {
			excused[i] += watts
		}
	}
	return excused
}

func exceeds(draw, bound float64) bool { return draw > bound*(1+rounding) }

// OverCap reports whether the draw was above the cap at some instant.
func (r *Row) OverCap() bool { return exceeds(r.PeakW, float64(r.CapW)) }

// judgeDrawAgainstCaps holds the draw of the site and of each feeder to its cap,
// or to its rating if there is one.
func (r *Run) judgeDrawAgainstCaps(p *Promise) {
	excused, feederCap := r.excuses(false), r.Scenario.Site.FeederCapW
	ratio, bound := 1.0, "cap"
	surge := r.Scenario.Site.Surge
	if surge != nil {
		ratio, bound = surge.Ratio, "surge rating"
	}
	r.everyRow(p, "draw over the "+bound, func(i int, row *Row) bool {
		return exceeds(row.PeakW-excused[i], ratio*float64(row.CapW))
	})
	if feederCap == 0 {
		return
	}
	r.everyRow(p, "draw over a feeder's "+bound, func(i int, row *Row) bool {
		return exceeds(row.FeederPeakW-excused[i], ratio*feederCap)
	})
	if surge != nil {
		r.everyRow(p, "a feeder's debt over its surge rating", func(i int, row *Row) bool {
			return excused[i] == 0 && exceeds(row.FeederDebtJ, (ratio-1)*feederCap*surge.Seconds)
		})
	}
}

// judgeDrawAgainstGrants holds the draw to the grants: at every instant, or with
// a rating by its energy.
func (r *Run) judgeDrawAgainstGrants(p *Promise, s *Summary) {
	excused, surge := r.excuses(false), r.Scenario.Site.Surge
	if surge == nil && r.Scenario.Site.Store != nil { // a store's power is known only as a mean
		r.everyRow(p, "draw over the grants", func(i int, row *Row) bool { return exceeds(row.DrawW-excused[i], row.paidW()) })
		return
	}
	if surge == nil {
		r.everyRow(p, "draw over the grants", func(i int, row *Row) bool { return exceeds(row.PeakW-excused[i], float64(row.GrantedW)) })
		return
	}
	// debt = max(0, debt + (draw − grants) × Δt ÷ ((ratio − 1) × cap × seconds)). As a
	// part of the allowance, it keeps its share when the cap changes.
	debt := 0.0
	r.everyRow(p, "draw over the grants beyond the surge rating", func(i int, row *Row) bool {
		if math.IsInf(excused[i], 1) {
			return false
		}
		excess := row.DrawW - excused[i] - row.paidW()
		debt = max(0, debt+excess*Interval.Seconds()/((surge.Ratio-1)*float64(row.CapW)*surge.Seconds))
		s.SurgeUsed = max(s.SurgeUsed, debt)
		return exceeds(debt, 1)
	})
	p.Evidence += fmt.Sprintf("; %.0f%% of the surge rating was used", 100*s.SurgeUsed)
	onNode := r.excuses(true)
	r.everyRow(p, "a node with no lease over its floor", func(i int, row *Row) bool { return row.LapsedOverFloorW-onNode[i] >= 1 })
}

// measureDraw fills in the figures of the draw and of what it cost.
func (r *Run) measureDraw(s *Summary) {
	for _, row := range r.Power {
		s.HighestGrantsShare = max(s.HighestGrantsShare, float64(row.GrantedW)/float64(row.CapW))
		s.HighestDrawShare = max(s.HighestDrawShare, row.PeakW/float64(row.CapW))
		if row.OverCap() {
			s.SecondsOverCap += Interval.Seconds()
		}
	}
	const second = int(time.Second / Interval)
	var draw, ballast, writes float64
	var caps site.Watts
	rows := r.Settled()
	for i, row := range rows {
		draw, ballast, caps, writes = draw+row.DrawW, ballast+row.BallastW, caps+row.CapW, writes+float64(row.Writes)
		if exceeds(row.DrawW, float64(row.CapW)) {
			s.SettledSecondsOverCap += Interval.Seconds()
		}
		if i >= second {
			s.SteepestRiseW = max(s.SteepestRiseW, row.DrawW-rows[i-second].DrawW)
		}
	}
	s.MeanDrawShare = draw / float64(caps)
	s.Writes = writes / float64(r.Scenario.Accelerators()) / (r.Scenario.Duration() - startOf(r.settledRow())).Seconds()
	if ballast > 0 {
		s.BallastShare = ballast / draw
	}
}

// judgeRecords checks that the records agree with one another and with the scenario.
func (r *Run) judgeRecords() Promise {
	const workAgrees, speedAgrees = 0.002, 0.02 // parts; live, each machine meters its own copy of a gang
	p, sc := Promise{Name: "records"}, r.Scenario
	var metered, credited float64
	for _, row := range r.Power {
		metered += row.Work
	}
	for _, job := range r.Jobs {
		if job.Started != Never {
			credited += float64(job.Group.Accelerators) * job.ProgressS
		}
	}
	if max(metered-credited, credited-metered) > workAgrees*metered+1 {
		p.breach("the meter shows %.0f accelerator-seconds of work, and the jobs %.0f", metered, credited)
	}
	r.noJob(&p, "ran faster than full speed", func(j Job) bool {
		return j.Started != Never && j.ProgressS > (r.until(j)-j.Started).Seconds()*(1+speedAgrees)+1
	})
	caps := []site.Watts{site.Watts(sc.Site.CapW)}
	for _, order := range r.capOrders() {
		caps = append(caps, site.Watts(order.to))
	}
	r.everyRow(&p, "a cap that nobody set", func(_ int, row *Row) bool { return !slices.Contains(caps, row.CapW) })
	if !sc.HasBallast() {
		r.everyRow(&p, "ballast on accelerators that have none", func(_ int, row *Row) bool { return row.BallastW > 0 })
	}
	return p
}
