package ramp

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
)

// Ballast that holds a fall goes out in one step, within goesOut of the end of the last window that has a job in it.
const goesOut = 5 * time.Second

// emptied is when the site's last job ended, and the ballast that still burnt a window later.
type emptied struct {
	at      site.Time
	ballast site.Watts
}

// watchBallast notes what is about to go out.
func (g *Governor) watchBallast(now site.Time) {
	if since := now.Sub(g.emptied.at); len(g.jobs) == 0 && since > level.Window-goesOut && since <= level.Window {
		g.emptied.ballast = g.feeders.total().Level.Ballast
	} else if len(g.jobs) > 0 && since <= level.Window {
		g.emptied.ballast = 0
	}
}

// awaitsBallast reports whether jobs must wait, since their start would put that step in a window whose budget has no room for it.
func (g *Governor) awaitsBallast(now site.Time, budget float64) bool {
	since, step := now.Sub(g.emptied.at)-level.Window, g.emptied.ballast
	if g.policy.Budget > 0 || since < 0 || since > level.Window+goesOut {
		return false
	}
	if since > goesOut {
		step -= g.feeders.total().Level.Ballast
	}
	return float64(step) > gentleBurst*budget
}
