package agent

import (
	"cmp"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// unread returns wire.Request.Unread and Assumed. In the request's draw, such an
// accelerator counts as its task's others do, or as they last did, or as idle if it has no task.
func (a *Agent) unread(now mono.Time) (cards int, assumed site.Watts) {
	for i := range a.tasks {
		t := &a.tasks[i]
		if unread := a.demand.Claims[i].Accelerators - t.cards.Believed; unread > 0 && t.read != 0 {
			cards += unread
			assumed += site.Watts(float64(unread) * cmp.Or(t.cards.Measured, t.watts))
		}
	}
	if !a.sensors.readsIdle {
		return cards, assumed
	}
	for slot, c := range a.burner.cards {
		if !c.idle || !a.sensors.cards.Blank(slot) {
			continue
		}
		cards++
		assumed += a.assumedIdle(now, slot)
	}
	return cards, assumed
}

// assumedIdle returns what an accelerator with no job is taken to draw, unless it is read.
func (a *Agent) assumedIdle(now mono.Time, slot int) site.Watts {
	if now < a.burner.active {
		return max(a.hw.Idle, a.burner.least[slot])
	}
	return a.hw.Idle
}
