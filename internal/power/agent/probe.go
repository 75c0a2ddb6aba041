package agent

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// While a cut waits, a job's card counts at its peak until it has been seen held at its limit. One that rests is given a
// least draw above its limit. A sound card then draws its limit, which it has been granted, and a deaf one shows itself.

// ProbedAtOnce is how many of a node's cards are loaded together. With 0, a cut waits for no resting card.
var ProbedAtOnce = 2

// A card is loaded with probeOver times its limit, and is held at that limit if it reads heldAt times it.
const probeOver, heldAt = 1.25, 0.9

// probes is what the present cut has shown of the cards.
type probes struct {
	seen, loaded site.Slots
	due          [site.MaxAccelerators]mono.Time // when a reading shows the load
}

// unseen returns what the cards that have shown nothing could draw over their limits.
func (a *Agent) unseen() (watts site.Watts) {
	for slot, limit := range a.order.Limits {
		if ProbedAtOnce > 0 && a.probes.seen&(1<<slot) == 0 && !a.burner.cards[slot].idle {
			watts += a.hw.Cost(a.hw.Peak) - a.hw.Cost(limit) - a.sensors.cards.Over(slot, limit)
		}
	}
	return watts
}

// probe loads the next cards that have shown nothing, and reports whether any least draw has changed.
func (a *Agent) probe(now mono.Time) (changed bool) {
	p := &a.probes
	for slot, limit := range a.order.Limits {
		bit := site.Slots(1) << slot
		reading, loaded := a.sensors.cards.Reading(slot), p.loaded&bit != 0
		shown := (!loaded || now >= p.due[slot]) && reading >= heldAt*float64(limit)
		if shown && a.sensors.cards.Over(slot, limit) == 0 || a.sensors.disobedient&bit != 0 {
			p.seen |= bit
		}
		wanted := a.cutting && p.seen&bit == 0 && !a.burner.cards[slot].idle && a.hw.Burns()
		switch {
		case wanted && (loaded || p.loaded.Count() < ProbedAtOnce):
			if !loaded {
				p.due[slot] = now.Add(a.hw.Actuation + a.hw.SensorLag + a.hw.SensorAverage + a.sensors.cards.Refresh())
			}
			p.loaded |= bit
			changed = a.burner.set(now, slot, min(site.Watts(probeOver*float64(limit)), a.hw.Peak), &a.hw) || changed
		case loaded:
			p.loaded &^= bit
			changed = a.burner.set(now, slot, 0, &a.hw) || changed
		}
	}
	if !a.cutting {
		p.seen = 0
	}
	a.order.Least = a.burner.least
	return changed
}
