package ramp

import (
	"math"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
)

const (
	// peakPerBallast is about the summed peak of the jobs that a watt of ballast replaces.
	peakPerBallast = 1.5
	// apartFor is the age up to which telemetry shows that the feeders' wobbles cancel. They may
	// have fallen into step since any that is older, so each must then keep to its own part.
	apartFor = 4 * time.Second
	// An operator's budget has slack while the swing is under slackUnder of it, and none from tightFrom.
	slackUnder, tightFrom = 0.7, 0.85
)

// Steering returns the advice for each of the site's feeders, or none while a new leader waits to hear from them.
func (g *Governor) Steering(now site.Time, feeders int, siteCap site.Watts) []level.Steering {
	for feeder := range feeders {
		// Until a new leader has heard from all, or has waited for long enough, the last one's advice stands.
		if g.feeders.of(site.FeederID(feeder)).At == 0 && (g.feeders.first == 0 || g.feeders.total().At.Sub(g.feeders.first) < 2*moved) {
			return nil
		}
	}
	standIns := g.standIns(now, feeders)
	seen := g.withStandIns(standIns)
	g.planDescent(now, &seen)
	start, budget := g.startBudget(g.sum), float64(site.Watts(level.Budget(g.policy.Budget, seen.Squares)))
	all := level.Steering{
		Free:     free(g.sum, start) && (g.policy.Budget > 0 || float64(seen.Swings) <= 0.93*budget),
		Limit:    g.policy.Budget,
		Ballast:  g.policy.Ballast,
		Ready:    g.policy.Ready,
		Waiting:  g.Waiting(),
		Cap:      siteCap,
		Swinging: g.swinging(),
		Apart:    g.feeders.apart(),
		Steady:   g.feeders.steady(),
		Level:    g.feeders.level,
		WideFrom: level.StripeFrom(site.Watts(g.sum.peak), feeders),
		// A job that has only just started is not in the telemetry, and may not be like the others.
		StartBudget: site.Watts(min(start, level.Budget(g.policy.Budget, seen.StartSquares))),
		Shown:       seen.ShownJobs / max(seen.Jobs, 1),
		SinceStart:  min(max(now.Sub(g.started), 0), level.Window),
		LastBudget:  g.descent.full,
		Descended:   g.descent.descended(now),
		// Jobs that a limit holds down in both phases show no swing at all.
		Steepest: site.Watts(level.SteepestStep * max(budget, g.widestBudget()/4)),
	}
	// Feeders that dip together still reach their extremes a moment apart, so a part of a deep dip seems to cancel. None of it does.
	all.Apart *= all.Steady
	if now.Sub(g.feeders.total().At) > apartFor {
		all.Apart, all.Steady = 0, 0
	}
	if g.policy.Budget > 0 {
		slack := g.slack(now)
		all.Apart, all.Steady = slack*all.Apart, min(slack, all.Steady)
	}
	parts := g.parts(standIns)
	g.keepAccounts(now)
	steering := make([]level.Steering, feeders)
	for feeder := range steering {
		s, own := all, g.feeders.of(site.FeederID(feeder)).Level
		s.Squares = seen.Squares - own.Squares - standIns[feeder].squares
		s.Part = parts[feeder]
		s.Descent = site.Watts(math.Ceil(float64(g.descent.rate) * float64(own.Held) / float64(max(seen.Held, 1))))
		steering[feeder] = s
	}
	return steering
}

// slack goes from 1 to 0 as the site's swing in the last minute comes near the operator's budget. Feeders let the draw
// leave their bands where chance should cancel it in the sum. 3 U always has room for what chance leaves of that.
// An operator's budget may be smaller, and a curtailment's ramp uses up much of it, so each must then keep to its own band.
func (g *Governor) slack(now site.Time) float64 {
	used := float64(g.feeders.draws.swing(now)) / float64(g.policy.Budget)
	return min(max((tightFrom-used)/(tightFrom-slackUnder), 0), 1)
}

// parts shares the budget among the feeders by their running jobs. While ballast replaces jobs that have
// ended, no feeder's weight falls: it has spent its part on that fall, and needs it to go on coming down.
func (g *Governor) parts(standIns []account) []float64 {
	feeders := len(standIns)
	falling, known := false, len(g.weights) == feeders
	for feeder := range site.FeederID(feeders) {
		falling = falling || g.feeders.of(feeder).Level.Burning == level.ForEndedJobs
	}
	weights, sum := make([]float64, feeders), 0.0
	for feeder := range weights {
		own := &g.feeders.of(site.FeederID(feeder)).Level
		switch weights[feeder] = float64(own.Running) + standIns[feeder].weight; {
		case falling && known:
			weights[feeder] = max(weights[feeder], g.weights[feeder])
		case falling: // a new leader goes by the draw
			weights[feeder] += peakPerBallast * float64(own.Ballast)
		}
		sum += weights[feeder]
	}
	g.weights = weights
	// A feeder with no job has a little, so that it can take its first.
	parts, little := make([]float64, feeders), 0.01*sum+1
	for feeder, weight := range weights {
		parts[feeder] = (weight + little/float64(feeders)) / (sum + little)
	}
	return parts
}
