package ramp

import (
	"math"

	"splay/internal/base/site"
	"splay/internal/power/level"
)

// A feeder whose telemetry does not reach the leader still runs its jobs, and still takes advice. So it
// is advised, and counts in the others' advice, by the jobs that are placed on it and by its last account.

// account is what a feeder counts for in the advice.
type account struct {
	at      site.Time
	weight  float64 // by which it shares the budget: about its jobs' summed peak
	squares float64 // as in level.Summary
}

// SetPlaced takes, for each feeder, the summed peak of the accelerators that the replicated state gives to jobs.
func (g *Governor) SetPlaced(peaks []site.Watts) { g.placed = peaks }

// Inherit works the feeders' accounts out from the advice that a leader gave at some time.
// Advice from before the last minute says nothing of the present jobs.
func (g *Governor) Inherit(now, at site.Time, advice []level.Steering) {
	if now.Sub(at).Abs() > level.Window {
		g.descent.inherit(now, len(g.jobs) == 0, nil)
		return
	}
	g.descent.inherit(now, len(g.jobs) == 0, advice)
	// Each feeder is told the squares of all the others, so the sum has every feeder's n − 1 times.
	all := 0.0
	for i := range advice {
		all += advice[i].Squares / float64(max(len(advice)-1, 1))
	}
	g.accounts = make([]account, len(advice))
	for i := range advice {
		g.accounts[i] = account{at, advice[i].Part * g.sum.peak, max(all-advice[i].Squares, 0)}
	}
}

// heard reports whether there is telemetry of a feeder. The last word of an allocator that has lost its nodes is none.
func (f *feeders) heard(feeder site.FeederID) bool {
	t := f.of(feeder)
	return t.At != 0 && (t.Nodes > 0 || t.Level.Running > 0 || f.latest.Sub(t.At) < 2*moved)
}

// standIns returns what each feeder counts for in the place of its telemetry, which is nothing if it is heard.
func (g *Governor) standIns(now site.Time, feeders int) []account {
	g.accounts = append(g.accounts, make([]account, max(feeders-len(g.accounts), 0))...)
	standIns := make([]account, feeders)
	for id := range min(feeders, len(g.placed)) {
		if g.feeders.heard(site.FeederID(id)) {
			continue
		}
		last, placed := g.accounts[id], float64(g.placed[id])
		// Jobs that end take their swing with them, and new ones have shown none.
		standIns[id] = account{weight: placed, squares: last.squares * min(placed/max(last.weight, 1), 1)}
		// It may be spending its part on the fall from jobs that have ended.
		if now.Sub(last.at).Abs() < level.Window {
			standIns[id].weight = max(placed, last.weight)
		}
	}
	return standIns
}

// keepAccounts notes what the feeders that are heard have just counted for.
func (g *Governor) keepAccounts(now site.Time) {
	for id, weight := range g.weights {
		if feeder := site.FeederID(id); g.feeders.heard(feeder) {
			g.accounts[id] = account{now, weight, g.feeders.of(feeder).Level.Squares}
		}
	}
}

// withStandIns returns the sum of the telemetry, with the swings of the feeders that it lacks.
func (g *Governor) withStandIns(standIns []account) level.Summary {
	sum, squares := g.feeders.total().Level, 0.0
	for _, s := range standIns {
		squares += s.squares
	}
	sum.Squares += squares
	sum.StartSquares += squares
	// The swings of n jobs add up to √(n × squares) at most.
	sum.Swings += site.Watts(math.Sqrt(max(float64(len(g.jobs))-sum.Jobs, 1) * squares))
	return sum
}
