package agent

import (
	"cmp"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/sense"
)

const (
	// unlitMemory is the number of readings over which burner.unlit fades.
	unlitMemory = 200
	// quickestLit is the part of that longest time after which the quickest write is taken to show.
	quickestLit = 0.75
	// usuallyLit is the part of trials.shows after which a reading is as likely to be ballast as the job's.
	usuallyLit = 0.95
)

// A replacedLeast is a least draw that an accelerator had, and when another was ordered.
type replacedLeast struct {
	watts site.Watts
	at    mono.Time
	// overtaken says that it stood in for a job that has since been seen to start.
	overtaken bool
}

// likelyLeasts returns sense.Ballast.Likely, which is valid until the next call. With writes
// that take 60 ms under a bound of 150 ms, and a sensor that lags by 100 ms:
//
//	  0 ms  the fill ends, and its least draw is cleared
//	160 ms  the readings are likely to be the job's own
//	450 ms  they are sure to be, and burner.shown falls
//
// A node whose limits never bite cannot time its writes, and would bill its jobs for ballast that came sooner than
// configured. So a higher least draw is likely from its order on, but for the time in which such have been seen not to show.
func (a *Agent) likelyLeasts(now mono.Time) [][]sense.Likely {
	b := &a.burner
	for slot := range b.cards {
		c, likely := &b.cards[slot], b.likely[slot][:0]
		if now < c.fades || now < c.replaced[0].at.Add(a.usual.Up+a.sensing()) {
			likely = append(likely, a.following(c.replaced[0], b.least[slot]))
			for i, old := range c.replaced[:len(c.replaced)-1] {
				lingers := now < old.at.Add(a.usual.Down+a.sensing()) || old.watts < b.least[slot] && now < old.at.Add(a.usual.Up+a.sensing())
				if lingers && !old.overtaken {
					likely = append(likely, a.following(c.replaced[i+1], old.watts))
				}
			}
		}
		b.likely[slot] = likely
	}
	return b.likely
}

// following returns a least draw that replaced another, with the time from which it may show.
func (a *Agent) following(before replacedLeast, watts site.Watts) sense.Likely {
	if watts <= before.watts {
		return sense.Likely{Watts: float64(watts)}
	}
	// Trials give the usual time, but are few. So it counts only within what the many other readings bear out.
	unlit := a.burner.unlit
	usual := min(max(scaled(a.sensors.trials.shows, usuallyLit), scaled(unlit, quickestLit)), unlit+a.sensors.cards.Refresh())
	return sense.Likely{Watts: float64(watts), From: before.at.Add(usual)}
}

// timeLeasts learns burner.unlit from a task's new readings. One that is near a least draw may be the job's
// or the ballast's, and so cannot time it. One that is well under it proves that it has yet to show.
func (a *Agent) timeLeasts(now mono.Time, t *task) {
	b := &a.burner
	if now >= b.active {
		return
	}
	for slot := range t.Slots.All {
		before, least := b.cards[slot].replaced[0], min(b.least[slot], a.order.Limits[slot])
		age := now.Sub(before.at)
		if least > before.watts && age < a.usual.Up+a.sensing() && a.sensors.cards.Under(now, slot, float64(least)) {
			b.unlit = max(b.unlit-b.unlit/unlitMemory, age)
		}
	}
}

// follow notes when the accelerator stands in for its task. A stand-in is under what the job draws as it
// computes, so once the start is seen, a reading that is near it is a dip between micro-batches, and no ballast.
func (c *burning) follow(now mono.Time, t *task) {
	if t.standing {
		c.stoodIn = cmp.Or(c.stoodIn, now)
		return
	}
	if c.stoodIn != 0 && t.started {
		for i := range c.replaced {
			old := &c.replaced[i]
			old.overtaken = old.overtaken || old.at > c.stoodIn
		}
	}
	c.stoodIn = 0
}

// mistaken returns the part of the ballast in Agent.burning that is more likely the jobs' own draw.
func (a *Agent) mistaken(now mono.Time) (watts site.Watts) {
	if now >= a.burner.active {
		return 0
	}
	for i := range a.tasks {
		if t := &a.tasks[i]; !t.ended {
			watts += site.Watts(t.cards.Mistaken)
		}
	}
	return watts
}

// overlooked returns the sum of sense.Task.Overlooked over the node's tasks.
func (a *Agent) overlooked() (watts site.Watts) {
	for i := range a.tasks {
		if t := &a.tasks[i]; !t.ended {
			watts += site.Watts(t.cards.Overlooked)
		}
	}
	return watts
}
