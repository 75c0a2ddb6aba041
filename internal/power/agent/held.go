package agent

import (
	"math"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/level"
)

const (
	// heldStep is the part of peak by which a held least draw moves.
	heldStep = 0.01
	// A node's accelerators with no job share one limit, so their least draws come together over evensOut, until they are within evenSteps.
	evensOut, evenSteps = 2 * time.Second, 3
	// outageEbb is the [level.Offer.Ebb] of a node that follows no offer.
	outageEbb = 1.0 / 120
	// A node whose lease is younger than newLease may have lost its ballast, or its allocator may not know of that yet.
	newLease = 3 * time.Second
)

// followHeld moves the least draws of the accelerators with no job while the offer is [level.Offer.Held].
func (a *Agent) followHeld(now mono.Time) {
	b, held, ebb := &a.burner, a.offer.Held && a.hw.Burns(), float64(a.offer.Ebb)
	beneath := float64(a.offer.EbbBeneath)
	young := a.leased != 0 && now.Sub(a.leased) < newLease
	if !held && (young || a.leased == 0 && a.standing.on) {
		held, ebb, beneath = b.held, outageEbb, outageEbb
	}
	if !held && !b.held {
		return
	}
	elapsed := min(now.Sub(b.ebbed), time.Second)
	moved := min(max(ebb*elapsed.Seconds(), -1), 1)
	if a.offer.Fill < 1 || ebb != 0 { // or the feeder is standing still
		b.evenOut(elapsed, &a.hw)
	}
	var veiled site.Slots
	for i := range a.tasks {
		if a.tasks[i].onHeldBallast() {
			veiled |= a.tasks[i].Slots
		}
	}
	for slot := range b.cards {
		c := &b.cards[slot]
		switch {
		case held && c.held && veiled&(1<<slot) != 0:
			c.ebb(min(beneath*elapsed.Seconds(), 1), &a.hw)
		case !c.idle:
			c.held = false
		case held && c.held:
			c.ebb(moved, &a.hw)
		case held:
			c.last = max(a.keptLeast(now, slot), b.least[slot])
			if young && !b.held {
				c.last = max(c.last, level.IdleLeast(a.request.Node, &a.offer, &a.hw))
			}
			// Each takes its steps at other moments, so their sum moves smoothly.
			c.held, c.toStep = true, (site.JobID(a.request.Node)*site.JobID(len(b.cards)) + site.JobID(slot)).Fraction()
		case c.held:
			c.held, c.kept, c.keptFades = false, now, 0
			if a.offer.Least > 0 {
				c.keptFades = keptFades
			}
		}
	}
	b.held, b.ebbed = held, now
}

// evenOut turns the held least draws toward their mean, and leaves their sum as it is.
func (b *burner) evenOut(elapsed time.Duration, hw *site.Hardware) {
	var count, sum, most float64
	for i := range b.cards {
		if c := &b.cards[i]; c.held && c.idle {
			least := float64(max(c.last, hw.Idle))
			count, sum, most = count+1, sum+least, max(most, least)
		}
	}
	step := math.Ceil(heldStep * float64(hw.Peak))
	for i := range b.cards {
		if c := &b.cards[i]; c.held && c.idle && most-sum/count > evenSteps*step {
			c.toStep += (sum/count - float64(max(c.last, hw.Idle))) / step * elapsed.Seconds() / evensOut.Seconds()
		}
	}
}

// heldLimit returns the limit that some watts afford held ballast beside jobs at their floors, or 0. Demand.IdleLimit must be 0.
func (a *Agent) heldLimit(usable site.Watts) site.Watts {
	idle := site.Watts(0)
	for i := range a.burner.cards {
		if a.burner.cards[i].idle {
			idle++
		}
	}
	left := usable - a.cost(floor)
	if !a.burner.held || idle == 0 || left <= 0 {
		return 0
	}
	return a.hw.Afford(a.hw.Cost(a.hw.Floor)+left/idle) - 2
}

// ebb lowers a held least draw by a part of what it burns. A negative part raises it by so much of the way to its peak.
func (c *burning) ebb(part float64, hw *site.Hardware) {
	least, step := max(c.last, hw.Idle), math.Ceil(heldStep*float64(hw.Peak))
	way := least - hw.Idle
	if part < 0 {
		way = hw.Peak - least
	}
	c.toStep -= part * float64(way) / step
	steps := math.Floor(c.toStep)
	c.toStep -= steps
	c.last = min(least+site.Watts(steps*step), hw.Peak)
}
