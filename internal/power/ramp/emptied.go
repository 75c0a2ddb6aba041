package ramp

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// Ballast that holds a fall goes out in one step, which takes less than goesOut.
const goesOut = 5 * time.Second

// emptied is when the site's last job ended, and what its ballast has done since no job swings.
type emptied struct {
	at site.Time
	// burnt is the ballast, and steps is how far that had fallen within goesOut.
	burnt, steps history
	// inherited is the last second that the last leader saw, until this one has heard as many nodes.
	inherited wire.Second
}

// swinging reports whether a job runs that has shown a swing.
func (g *Governor) swinging() bool { return len(g.jobs) > 0 && g.feeders.total().Level.Swinging }

// mayStep reports whether ballast can have gone out at a time. Sooner after a start or the last end, it only makes way or comes down.
func (g *Governor) mayStep(at site.Time) bool {
	return at.Sub(max(g.started, g.emptied.at)) > level.Window-goesOut
}

// watchBallast notes what has gone out.
func (g *Governor) watchBallast(at site.Time) {
	if e := &g.emptied; at == g.feeders.sampled && g.mayStep(at) && !g.swinging() {
		ballast := g.feeders.total().Level.Ballast
		e.burnt.add(at, ballast)
		e.steps.add(at, e.burnt.highest(at, goesOut)-ballast)
		if seen := g.feeders.total(); e.inherited.At != 0 && seen.Nodes >= e.inherited.Nodes && at.Sub(e.inherited.At) < level.Window {
			e.steps.add(at, e.inherited.High-seen.Draw)
			e.inherited = wire.Second{}
		}
	}
}

// InheritMinute takes the last leader's record of the draw. That does not tell the ballast
// apart, so any sudden fall counts as its step if no job ended and no node left.
func (g *Governor) InheritMinute(minute []wire.Second) {
	var draws history
	e := &g.emptied
	for _, s := range minute {
		if s.Peak != e.inherited.Peak || s.Nodes != e.inherited.Nodes {
			draws = history{}
		}
		if g.mayStep(s.At) {
			draws.add(s.At, s.High)
			e.steps.add(s.At, draws.highest(s.At, goesOut)-s.Low)
			e.inherited = s
		}
	}
}

// awaitsBallast reports whether jobs must wait, since their start would put that step in a window whose budget has no room for it.
func (g *Governor) awaitsBallast(now site.Time, budget float64) bool {
	if g.policy.Budget > 0 || !g.mayStep(now) || g.swinging() {
		return false
	}
	step := g.emptied.steps.highest(now, level.Window)
	// What an empty site still shows is about to go out, or has done so and the telemetry is late.
	if since := now.Sub(g.emptied.at); len(g.jobs) == 0 && since >= level.Window && since < 2*level.Window {
		step = max(step, g.feeders.total().Level.Ballast)
	}
	return float64(step) > gentleBurst*budget
}
