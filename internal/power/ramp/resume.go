package ramp

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
)

// Resumes is [Governor.Fits] for a job that drew its power until a moment ago. It needs no room, since it only brings the draw
// back to where it was, and it waits for no other kind of start. But jobs that one fault has stopped together
// are spaced as any starts are, or they would be in step.
func (g *Governor) Resumes(now site.Time, job Job) bool {
	added := sizeOf(job)
	after := g.sum.plus(added, 1)
	budget := g.startBudget(after)
	if g.unpaced(after, budget) {
		return true
	}
	clockWentBack := g.respaced > now.Add(level.Window)
	if g.respaced > now && !clockWentBack {
		return false
	}
	from := max(min(g.respaced, now), now.Add(-ahead))
	g.respaced = from.Add(time.Duration(min(added.span/budget, 1) * float64(spaceSteady)))
	return true
}
