package ramp

import (
	"math"

	"splay/internal/base/site"
	"splay/internal/power/level"
)

// steepestStep is the part of the budget by which one job's limits may change at once.
const steepestStep = 0.2

// Steering returns the advice for each of the site's feeders, or none until they have been heard from.
func (g *Governor) Steering(now site.Time, feeders int, siteCap site.Watts) []level.Steering {
	seen := &g.feeders.total().Level
	for feeder := range feeders {
		// Until a new leader has heard from all, or has waited for long enough, the last one's advice stands.
		if g.feeders.of(site.FeederID(feeder)).At == 0 && (g.feeders.first == 0 || g.feeders.total().At.Sub(g.feeders.first) < 2*moved) {
			return nil
		}
	}
	start, budget := g.startBudget(g.sum), float64(g.Budget())
	all := level.Steering{
		Free:        free(g.sum, start) && (g.policy.Budget > 0 || float64(seen.Swings) <= 0.93*budget),
		Limit:       g.policy.Budget,
		Ballast:     g.policy.Ballast,
		Ready:       g.policy.Ready,
		Waiting:     g.Waiting(),
		Cap:         siteCap,
		Apart:       g.feeders.apart(),
		Steady:      g.feeders.steady(),
		Level:       g.feeders.level,
		WideFrom:    level.StripeFrom(site.Watts(g.sum.peak), feeders),
		StartBudget: site.Watts(start),
		SinceStart:  min(max(now.Sub(g.started), 0), level.Window),
		// Jobs that a limit holds down in both phases show no swing at all.
		Steepest: site.Watts(steepestStep * max(budget, g.widestBudget()/4)),
	}
	steering := make([]level.Steering, feeders)
	for feeder := range steering {
		s, own := all, g.feeders.of(site.FeederID(feeder)).Level
		s.Rise = site.Watts(math.Ceil(g.outage.rise(now, site.FeederID(feeder))))
		s.Lowest, s.Highest, s.Squares = own.Lowest, own.Highest, seen.Squares-own.Squares
		// A feeder with no job has a little, so that it can take its first.
		little := 0.01*float64(seen.Running) + 1
		s.Part = (float64(own.Running) + little/float64(feeders)) / (float64(seen.Running) + little)
		steering[feeder] = s
	}
	return steering
}
