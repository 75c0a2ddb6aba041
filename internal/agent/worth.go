package agent

import (
	"splay/internal/level"
	"splay/internal/mono"
	"splay/internal/rhythm"
	"splay/internal/site"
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

// value works out what a watt is worth to the job, leaving out its priority. With d
// the part of its time that it computes at full speed, and s(L) the speed of that
// phase under a limit, it runs at g(L) = 1 / (d/s + 1 − d) and computes for a part
// f = g × d/s of its time.
func (a *Agent) value(now mono.Time, t *task, claim *level.Claim, f *rhythm.Forecast, limit site.Watts) {
	t.valued = now
	peak := float64(a.hw.Peak)
	work := f.Duty * t.rhythm.Speed(limit)
	d := work / max(work+1-f.Duty, 1e-3)
	t.duty = d
	at := func(limit float64) (speed, draw, hold float64) {
		s := max(t.rhythm.Speed(site.Watts(limit)), 0.01)
		speed = jobSpeed(d, s)
		computing := speed * d / s
		draw = computing*t.rhythm.MeanDraw(site.Watts(limit)) + (1-computing)*float64(claim.RestDraw)
		if hold = limit; t.hold.until != mono.Never || !claim.Raised {
			hold = computing*limit + (1-computing)*float64(max(claim.Rest, a.hw.Floor))
		}
		return speed, draw, hold * (1 + a.hw.Overshoot)
	}
	floor, span := float64(a.hw.Floor), valueSpan*peak
	middle := min(max(float64(a.offer.Mean+claim.Shift)*peak, floor), float64(claim.Need))
	high := min(middle+span, float64(claim.Need))
	low := max(high-2*span, 1)
	slow, lowDraw, lowHold := at(low)
	fast, highDraw, highHold := at(high)
	speed, _, _ := at(middle)
	static, _, _ := at(max(float64(a.offer.Static)*peak, floor))
	claim.Worth = level.Worth{
		Gain: float32(max(fast-slow, 0) * peak / (high - low)),
		// A limit that does not bite saves nothing, but must not count as free.
		Draw:  float32(max((highDraw-lowDraw)/(high-low), 0.1)),
		Hold:  float32(max((highHold-lowHold)/(high-low), 0.1)),
		Speed: float32(speed), Static: float32(static), Trust: float32(min(float64(t.laps.count)/trustedCycles, 1)),
	}
	// However flat the curve was learnt to be, no job is taken to be that far from its need for nothing.
	claim.Worth.Gain = max(claim.Worth.Gain, float32(leastGain*d*(1-middle/float64(claim.Need))*peak/float64(claim.Need)))
	claim.Worth.Gain = max(claim.Worth.Gain, float32(speed*t.laps.leastSlope(middle/peak)))
	a.bend(t, claim, limit)
	a.price(t, claim, limit)
	a.even(t, claim, limit)
}

// jobSpeed is g in [Agent.value].
func jobSpeed(d, s float64) float64 { return 1 / (d/s + 1 - d) }

// bend describes the compute phase's draw by its tangent at the limit.
func (a *Agent) bend(t *task, claim *level.Claim, limit site.Watts) {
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
		next[slot], sum, moved = float32(spread), sum+spread, max(moved, (spread-float64(t.spread[slot]))*above, (float64(t.spread[slot])-spread)*above)
	}
	if moved > 0.003*float64(a.hw.Peak) {
		copy(t.spread, next[:])
		claim.Skew, t.respread = float32(sum/float64(t.Slots.Count())-1), true
	}
}
