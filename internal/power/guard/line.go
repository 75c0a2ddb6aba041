package guard

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A sealed node must be at a curtailment's limits in time even if its agent has died, and it must not get there in one step.
// So each order leaves the guard a Line for every curtailment that is coming. With a ramp of 40 s from 1,500 W to 1,100 W:
//
//	 0 s  the agent dies, and the limits stay at 1,500 W
//	20 s  the ramp begins, and the guard lowers them by 2.5 W every quarter of a second
//	30 s  a new agent may go on from 1,400 W
//	60 s  otherwise they are at 1,100 W, and stay there
//
// A Line only ever lowers the standing limits. So whatever bounds those, such as a site's own limits or a deaf card, bounds the Line too.

// Line is a curtailment's way down, on the node's own clock. Nobody changes one that has been ordered.
type Line struct {
	// The limits go straight from the standing ones at From to Ends at By.
	From, By mono.Time
	Ends     []site.Watts // by accelerator
}

// lineStep is the time between two steps along a Line. Each step is taken at its start, so no limit is ever over the Line.
const lineStep = 250 * time.Millisecond

// onLines returns the highest limit that some Lines leave an accelerator whose standing limit is from.
func onLines(lines []Line, now mono.Time, accelerator int, from site.Watts) site.Watts {
	limit := from
	for _, line := range lines {
		if accelerator >= len(line.Ends) {
			continue
		}
		end := line.Ends[accelerator]
		left := max(line.By.Sub(now)-1, 0).Truncate(lineStep)
		part := float64(left) / float64(max(line.By.Sub(line.From), lineStep))
		limit = min(limit, end+site.Watts(min(part, 1)*float64(max(from-end, 0))))
	}
	return limit
}

// nextStep returns when a Line next takes a step, or Never if it has taken its last.
func (l *Line) nextStep(now mono.Time) mono.Time {
	left := min(l.By.Sub(now)-1, max(l.By.Sub(l.From), lineStep)).Truncate(lineStep)
	if left <= 0 {
		return mono.Never
	}
	return l.By.Add(-left)
}

// Arrives returns when the last of the Legacy's Lines ends, or 0 if it has none. A guard must be there until then.
func (l *Legacy) Arrives() (at mono.Time) {
	for _, line := range l.Lines {
		at = max(at, line.By)
	}
	return at
}

// takeLines takes [Order.Lines], and keeps no part of the order.
func (g *Guard) takeLines(order *Order) {
	g.lines = slices.Clone(order.Lines)
	for i := range g.lines {
		g.lines[i].Ends = slices.Clone(g.lines[i].Ends)
	}
}

// followLines lowers the limits of a node that has fallen back, and reports whether any card is to change.
func (g *Guard) followLines(now mono.Time) (changed bool) {
	g.lineDue = mono.Never
	if g.cut != mono.Never || len(g.lines) == 0 {
		return false
	}
	for i := range g.lines {
		g.lineDue = min(g.lineDue, g.lines[i].nextStep(now))
	}
	for i := range g.cards {
		c := &g.cards[i]
		if limit := max(onLines(g.lines, now, i, cmp.Or(c.standing, g.hw.Peak)), g.hw.Floor); limit < c.want {
			c.want = limit
			changed = true
		}
	}
	return changed
}
