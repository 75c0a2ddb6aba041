package ramp

import (
	"math"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
)

// fillUse is about the part of 3 U by which a site that fills rises in a minute. It was from 0.55 to 1 on simulated sites.
const fillUse = 0.75

// Outlook is an estimate of how long the default budget will hold a site back, if no job ends and no other is submitted.
// All of it is 0 under an operator's budget.
type Outlook struct {
	// Fill is how long the draw will take to rise to what the running and the waiting jobs can use. That burns next to no ballast.
	Fill time.Duration
	// Drain is how long the ballast in the place of ended jobs will take to go out, and DrainJoules is what it will burn.
	Drain       time.Duration
	DrainJoules float64
	// Suggested is a budget under which either would be over in about a quarter of an hour at most.
	Suggested site.Watts
}

// Outlook returns the outlook of a site with a cap and so many accelerators that can be given jobs.
func (g *Governor) Outlook(now site.Time, siteCap site.Watts, accelerators int) Outlook {
	if g.policy.Budget > 0 || g.feeders.first == 0 || now.Sub(g.feeders.total().At).Abs() > staleAfter {
		return Outlook{}
	}
	// Jobs that wait for anything but the ramp may never start.
	var joining float64
	if g.descent.asked(now) || g.paced != 0 && now.Sub(g.paced).Abs() < askedFor {
		joining = max(min(float64(g.Waiting()), float64(site.Watts(accelerators)*g.peak)-g.sum.peak), 0)
	}
	var o Outlook
	var fullBudget site.Watts
	o.Fill, fullBudget = g.fill(siteCap, joining)
	o.Drain, o.DrainJoules = g.drain(now, joining)
	if o.Fill > 0 || o.Drain > 0 {
		o.Suggested = SuggestedBudget(siteCap, max(fullBudget, g.descent.full)/site.SwingUnits)
	}
	return o
}

// fill returns Outlook.Fill and the budget at its end, if jobs of some summed peak join the running ones and are like them.
// U grows with the root of the draw, and the draw by a part of U, so U grows evenly and the mean rate is that of its two ends.
func (g *Governor) fill(siteCap site.Watts, joining float64) (takes time.Duration, fullBudget site.Watts) {
	seen, budget := g.feeders.total(), float64(g.Budget())
	running := float64(seen.Level.Running)
	if budget == 0 || running == 0 || g.sum.peak == 0 {
		return 0, 0
	}
	afforded := float64(seen.Level.Afforded - seen.Level.Held)
	overIdle := max((afforded-float64(seen.Level.Fixed))/running-g.sum.idle/g.sum.peak, 0)
	rise := min(afforded+joining*overIdle, float64(siteCap)) - float64(seen.Draw)
	if rise <= budget { // the jobs' own wobble can be that much
		return 0, 0
	}
	joined := min(joining, rise/max(overIdle, 0.01))
	full := budget * math.Sqrt(1+joined/running)
	return minutes(rise / (fillUse * (budget + full) / 2)), site.Watts(full)
}

// drain returns Outlook.Drain and Outlook.DrainJoules, if jobs of some summed peak are to take the ballast's place.
func (g *Governor) drain(now site.Time, joining float64) (takes time.Duration, joules float64) {
	held := float64(g.feeders.total().Level.Held)
	spare := held - joining/peakPerBallast
	if spare <= 0 {
		return 0, 0
	}
	stands, falls := max(g.descent.due.Sub(now), 0), g.descent.takes(site.Watts(spare))
	if g.swinging() {
		stands, falls = 0, minutes(spare/max(level.EbbUse*float64(g.Budget()), 1))
	}
	return stands + falls, held*stands.Seconds() + (held-spare/2)*falls.Seconds()
}

// minutes returns a number of minutes as a duration, of a year at most.
func minutes(n float64) time.Duration {
	return time.Duration(min(n, 365*24*60) * float64(time.Minute))
}
