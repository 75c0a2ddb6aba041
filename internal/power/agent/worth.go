package agent

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/rhythm"
)

// takeShifts gives the claims the shifts that the allocator has set for their jobs.
func (a *Agent) takeShifts(shifts []level.Shift) {
	for _, shift := range shifts {
		for i := range a.demand.Claims {
			if claim := &a.demand.Claims[i]; claim.Job == shift.Job {
				claim.Shift = shift.By
			}
		}
	}
}

// A profile is a job's cycle, as far as its speed and its watts go.
type profile struct {
	*rhythm.Estimator
	duty     float64 // the part of its time that it would compute with no limit
	exchange float64 // what it would draw for the rest
	resting  float64 // the limit that it then holds, unless its compute limit is lower
}

// profileOf fills in what a forecast, made under limit, leaves open. A limit that is
// close to the exchange's draw hides the edges, so the duty is then taken to be the usual one.
func (a *Agent) profileOf(t *task, claim *level.Claim, f *rhythm.Forecast, limit, usual float64) profile {
	p := profile{Estimator: t.rhythm, exchange: float64(claim.RestDraw), resting: float64(a.hw.Peak)}
	if max(claim.RestDraw, f.RestDraw) >= f.Need { // none has shown
		p.exchange = (usual + float64(p.Appetite())) / 2
	}
	if t.hold.until != mono.Never || !claim.Raised {
		p.resting = float64(max(claim.Rest, a.hw.Floor))
	}
	work := f.Duty * p.Speed(site.Watts(limit))
	if p.duty = work / max(work+1-f.Duty, 1e-3); !f.Known {
		p.duty = max(p.duty, leastUnknownDuty)
	}
	shown := min(max(min(limit, usual)/(p.exchange+1)-faintFrom, 0)/faintSpan, 1)
	p.duty = usualDuty + shown*(p.duty-usualDuty)
	return p
}

// at returns the job's speed, mean draw and mean limit under a compute limit L. With s its speed
// curve, d its duty, A its appetite and r its exchange's draw, a cycle of 1 s comes to take
//
//	d / s(L) + (1 − d) / s(A × L / r), where the last divisor is 1 from L ≥ r
func (p *profile) at(limit float64) (speed, draw, hold float64) {
	computing, resting := p.duty/max(p.Speed(site.Watts(limit)), 0.01), 1-p.duty
	if limit < p.exchange {
		resting /= max(p.Speed(site.Watts(float64(p.Appetite())*limit/p.exchange)), 0.01)
	}
	speed = 1 / (computing + resting)
	draw = speed * (computing*p.MeanDraw(site.Watts(limit)) + resting*min(p.exchange, limit))
	return speed, draw, speed * (computing*limit + resting*min(p.resting, limit))
}

// value works out what a watt is worth to the job, leaving out its priority. A job that
// has shown nothing yet bids by what is assumed of any job with its appetite.
func (a *Agent) value(now mono.Time, t *task, claim *level.Claim, f *rhythm.Forecast, limit site.Watts) {
	peak, floor := float64(a.hw.Peak), float64(a.hw.Floor)
	middle := min(max(float64(a.offer.Mean+claim.Shift)*peak, floor), float64(claim.Need))
	learnt := t.rhythm.Aim(site.Watts(middle))
	p := a.profileOf(t, claim, f, float64(limit), middle)
	t.valued, t.profile = now, p

	high := min(middle+valueSpan*peak, float64(claim.Need))
	low := max(high-2*valueSpan*peak, 1)
	slow, lowDraw, lowHold := p.at(low)
	fast, highDraw, highHold := p.at(high)
	speed, _, _ := p.at(middle)
	// The market slows no job that is slow already, so one that is not sure of its curve leans toward a straight one.
	straight := 1 / (p.duty*peak/middle + 1 - p.duty)
	speed -= caution * (1 - learnt.Sure) * max(speed-straight, 0)
	static, _, _ := p.at(max(float64(a.offer.Static)*peak, floor))
	claim.Worth = level.Worth{
		Gain: float32(max(fast-slow, 0) * peak / (high - low)),
		// A limit that does not bite saves nothing, but must not count as free.
		Draw:  float32(max((highDraw-lowDraw)/(high-low), 0.1)),
		Hold:  float32(max((highHold-lowHold)/(high-low)*(1+a.hw.Overshoot), 0.1)),
		Speed: float32(speed), Static: float32(static), Steeper: float32(learnt.Steeper), Sure: float32(learnt.Sure),
	}
	if !t.blind() {
		claim.Worth.Trust = 1
	}
	a.bend(t, claim, limit)
	a.price(t, claim, limit)
	a.even(t, claim, limit)
}

// bend describes the compute phase's draw by its tangent at the limit.
func (a *Agent) bend(t *task, claim *level.Claim, limit site.Watts) {
	if t.dormant != 0 { // its rhythm knows nothing, and it may resume at all that its limit allows
		claim.Bend, claim.Slack = t.highest, 1
		return
	}
	span := site.Watts(valueSpan * float64(a.hw.Peak))
	high, cost := min(limit+span, a.hw.Peak), 1+a.hw.Overshoot
	slope := min(max((t.rhythm.MeanDraw(high)-t.rhythm.MeanDraw(high-2*span))/float64(2*span)/cost, 0), 0.95)
	// cost × bend + cost × slope × (limit − bend) is the draw at the limit.
	bend := (t.rhythm.MeanDraw(limit)/cost - slope*float64(limit)) / (1 - slope)
	claim.Bend, claim.Slack = site.Watts(max(bend, 0)), float32(1-slope)
}

// even spreads the job's limit over its accelerators, so that under its compute
// limit each has its weight.
func (a *Agent) even(t *task, claim *level.Claim, limit site.Watts) {
	floor := float64(a.hw.Floor)
	above := max(float64(limit)-floor, valueSpan*float64(a.hw.Peak))
	if t.spread == nil {
		t.spread = make([]float32, a.hw.Accelerators)
	}
	// A spread that has hardly moved is not worth the writes.
	var next [site.MaxAccelerators]float32
	var sum, moved float64
	for slot := range t.Slots.All {
		own := min((floor+above)*t.weight(slot), float64(a.hw.Peak))
		spread := min(max((own-floor)/above, 1-level.MostShift), 1+level.MostShift)
		if t.Protected { // each of its accelerators has the whole limit
			spread = 1
		}
		next[slot], sum, moved = float32(spread), sum+spread, max(moved, (spread-float64(t.spread[slot]))*above, (float64(t.spread[slot])-spread)*above)
	}
	if moved > 0.003*float64(a.hw.Peak) {
		copy(t.spread, next[:])
		claim.Skew, t.respread = float32(sum/float64(t.Slots.Count())-1), true
	}
}
