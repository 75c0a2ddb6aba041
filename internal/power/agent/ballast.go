package agent

import (
	"math"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/sense"
)

// restrain gives a job that is too large to rest or end within the swing budget a least draw
// of its own. Under an operator's budget, it claims that as what the job rests at.
func (a *Agent) restrain(now mono.Time, t *task, claim *level.Claim, limit site.Watts) {
	// Ballast that was taken for the job's own draw would teach it a higher rest, and then get none.
	// A least draw under that rest hides nothing, and a braced job has one all the time.
	hidden := now < a.burner.active && (!a.offer.Braced || a.burner.showsOver(t.Slots, t.naturalRest))
	if hidden && t.naturalRest > 0 {
		claim.RestDraw = min(claim.RestDraw, t.naturalRest)
	}
	// A pause may draw less than an exchange. But a gentle job also looks paused under a limit that is lower than its exchange.
	limited := t.cards.Throttled || t.begun && now.Sub(t.paid) < a.hw.Actuation+2*a.sensing()
	limited = limited && sense.Distinct(t.watts, &a.hw) < float64(t.rest)
	if claim.Paused && !t.blind() && !limited {
		claim.RestDraw = min(claim.RestDraw, max(site.Watts(t.watts), a.hw.Idle))
	}
	t.naturalRest = claim.RestDraw
	// What a corridor has left behind burns only under a limit that stays up while the job rests.
	for slot := range t.Slots.All {
		if left := min(a.burner.leftover.of(now, slot, &a.hw), claim.Need); left > 0 {
			claim.RestDraw, claim.Rest = max(claim.RestDraw, left), max(claim.Rest, left)
		}
	}
	least := site.Watts(0)
	// No card draws twice its peak, so for most jobs the mean draw need not be worked out.
	if deepest := a.offer.Deepest; deepest > 0 && a.hw.Burns() && deepest < 2*a.hw.Peak*site.Watts(t.Size) {
		least = site.Watts(t.rhythm.MeanDraw(limit)) - deepest/site.Watts(t.Size)
	} else if a.offer.Bridge && a.endsLarge(claim) && a.hw.Burns() && claim.Foreseen && !claim.Paused {
		// Under the exchange's draw it burns nothing, and the job's end then leaves no dip while ballast is written.
		least = min(site.Watts(t.rhythm.MeanDraw(limit))-claim.EndFall(&a.offer), site.Watts(freeLeast*float64(t.naturalRest)))
		least = max(least, a.leastToEnd(now, t, limit))
	}
	if least <= a.hw.Idle {
		t.ownLeast = 0
		return
	}
	if off := least - t.ownLeast; float64(max(off, -off)) > leastStep*float64(a.hw.Peak) {
		t.ownLeast = least
	}
	if a.offer.Deepest == 0 {
		return
	}
	// The feeder's fill is ready for a rest that is foreseen, so the least draw is there only while it is free.
	if claim.Foreseen && !a.offer.Strict {
		if until := t.compute.until.Add(-a.usual.Down); t.started && t.compute.from < now && now < until {
			t.due = min(t.due, until)
		} else { // what is under the exchange's draw is free too, and is there for the job's end
			t.ownLeast = min(t.ownLeast, site.Watts(freeLeast*float64(t.naturalRest)))
		}
		return
	}
	claim.RestDraw = max(claim.RestDraw, t.ownLeast)
	claim.Rest = min(max(claim.Rest, site.Watts(sense.Distinct(float64(t.ownLeast), &a.hw))), claim.Need)
}

// leastToEnd returns the least draw that a large job needs while it computes, under the default budget. If its end took the
// draw under the band, ballast would have to undo that, and the rise would count against the smaller budget of the jobs that are left.
func (a *Agent) leastToEnd(now mono.Time, t *task, limit site.Watts) site.Watts {
	until := t.compute.until.Add(-a.usual.Down)
	if a.offer.LeastRoom == 0 || !t.started || now <= t.compute.from || now >= until {
		return 0
	}
	draw, step := t.rhythm.MeanDraw(limit), endStep*float64(a.hw.Peak)
	fall := step * math.Floor(float64(a.offer.LeastRoom)/float64(t.Size)/step)
	least := site.Watts(min(draw-fall, freeLeast*draw))
	if least <= t.naturalRest {
		return 0
	}
	t.due = min(t.due, until)
	return least
}

// brace returns the least draw that a task keeps in case many jobs end with it: see [level.Offer.Braced].
func (a *Agent) brace(t *task, claim *level.Claim) site.Watts {
	least := site.Watts(freeLeast * float64(t.naturalRest))
	if !a.offer.Braced || !claim.Foreseen || claim.Paused || least <= a.hw.Idle {
		return 0
	}
	return least
}

// endsLarge reports whether the job is so much of U that its end leaves a smaller budget,
// or so much of an operator's budget that it would be a spike if its draw were burnt twice.
func (a *Agent) endsLarge(claim *level.Claim) bool {
	if a.offer.Deepest > 0 {
		return float64(claim.Size)*(a.computing(claim)-float64(a.hw.Idle)) > largeEnd*float64(a.offer.Deepest)
	}
	return float64(claim.EndFall(&a.offer)) > readyToEnd*float64(claim.Swing)
}

// computing returns what one of the task's accelerators draws while it computes. Ballast only ever replaces that.
func (a *Agent) computing(claim *level.Claim) float64 {
	return claim.Draw(claim.ComputeLimit(&a.offer, &a.hw), &a.hw)
}

// burn sets every accelerator's least draw, and reports whether any has changed.
func (a *Agent) burn(now mono.Time) (changed bool) {
	b := &a.burner
	wanted := a.offer.Least > 0 || b.held || a.offer.Fill > 0 || a.offer.Cushion > 0 || now < b.active || b.shows(1<<a.hw.Accelerators-1)
	for i := range a.tasks {
		wanted = wanted || a.tasks[i].standing || a.tasks[i].ownLeast > 0
	}
	if !wanted || !a.hw.Burns() {
		return false
	}
	for i := range a.tasks {
		// A node that lacks its floor may have a task that was told to stop before it could start.
		changed = !a.tasks[i].ended && a.mayBurn(now) && a.burnIn(now, &a.tasks[i], &a.demand.Claims[i]) || changed
	}
	for slot := range b.cards {
		if b.cards[slot].idle {
			changed = b.set(now, slot, min(a.idleLeast(now, slot), a.order.Limits[slot]), &a.hw) || changed
		}
	}
	a.order.Least = b.least
	return changed
}

// burnIn sets the least draws of a task's accelerators.
func (a *Agent) burnIn(now mono.Time, t *task, claim *level.Claim) (changed bool) {
	if t.veiled {
		return a.burnVeiled(now, t)
	}
	witness, others := claim.Fills(claim.Fill(&a.offer, &a.hw))
	if t.rest == 0 && !t.blind() && a.offer.Deepest == 0 { // a fill would hide its first exchange, and the default budget goes by that
		witness = 0
	}
	if t.standing {
		first, rest := a.standInFills(t, claim)
		if t.trial.chosen {
			first, rest = trialFill, 0
		}
		witness, others = max(witness, first), max(others, rest)
	}
	t.computingDraw = a.computing(claim)
	rest, swing := float64(t.naturalRest), max(t.computingDraw-float64(t.naturalRest), 0)
	// The leveller was told that the job rests at these least draws, so its fill goes on top of them.
	base, forEnd := a.splitOwnLeast(t)
	for slot := range t.Slots.All {
		base = max(base, a.burner.leftover.of(now, slot, &a.hw))
	}
	if base > t.naturalRest && swing > 0 {
		first, each := claim.Fills(min(float64(base-t.naturalRest)/swing, 1))
		witness, others = first+(1-first)*witness, each+(1-each)*others
	}
	// A least draw does nothing while its job computes, and can wait until the end is near.
	waits := t.started && !t.standing && t.predicted && t.ownLeast == 0 && t.compute.until.Sub(now) > a.hw.Actuation+3*lease.Renewal+scaled(t.cycle, earliestEnd)
	waits = waits && (!a.offer.Held || a.offer.Fill < 1) // or it may end at any moment, and is to leave no step
	leastFor := func(fill float64) site.Watts {
		least := site.Watts(0)
		if fill > 0 {
			least = site.Watts(rest + fill*swing)
		}
		return max(least, forEnd, a.brace(t, claim))
	}
	next, later := t.peekUnsealed(leastFor(witness), leastFor(others), &a.hw)
	for slot := range t.Slots.All {
		least, was := next, a.burner.least[slot]
		// A pause may be deeper than an exchange, which ballast hides. So its least draw goes a step at a time, until the job's own draw shows.
		if least == 0 && claim.Paused && was > a.hw.Idle && t.watts < sense.Distinct(float64(was), &a.hw) {
			if least = was; now >= a.burner.cards[slot].fades {
				least = max(was-site.Watts(pauseStep*float64(a.hw.Peak)), 0)
			}
		}
		if off := least - was; least > 0 && (waits && off > 0 || float64(max(off, -off)) < leastStep*float64(a.hw.Peak)) {
			least = was
		}
		changed = a.burner.set(now, slot, min(least, a.hw.Peak), &a.hw) || changed
		a.burner.cards[slot].follow(now, t)
		next = later
	}
	return changed
}

// splitOwnLeast returns a task's own least draw either as one that it is said to rest at, or as one that is there for its end.
func (a *Agent) splitOwnLeast(t *task) (resting, forEnd site.Watts) {
	if a.offer.Deepest == 0 || t.ownLeast <= t.naturalRest {
		return 0, t.ownLeast
	}
	return t.ownLeast, 0
}

// standInForEnd has the accelerators of a task that has ended burn its mean compute draw, less its Claim.EndFall, until the
// allocator can have answered, if the fall from jobs that end counts against the budget. A sweep can end faster than that answer comes.
// A large job's also keep the least draw that they had, so that the band hears of it: it would outlive the job in any case.
func (a *Agent) standInForEnd(now mono.Time, t *task, claim *level.Claim) {
	if !a.hw.Burns() || !a.offer.Bridge && !a.endsLarge(claim) {
		return
	}
	var mean site.Watts
	if a.offer.Bridge && !a.offer.Unqueued {
		mean = site.Watts(t.rhythm.MeanDraw(claim.ComputeLimit(&a.offer, &a.hw))) - claim.EndFall(&a.offer)
	}
	fades := keptFades
	if a.offer.Deepest > 0 {
		fades = keptFadesSlowly
		// An operator's budget may have no room for the step up from an exchange.
		if claim.Foreseen && !t.started {
			mean = min(mean, t.naturalRest)
		}
	}
	if !a.endsLarge(claim) {
		fades = 0
	}
	for slot := range t.Slots.All {
		c := &a.burner.cards[slot]
		c.keptFades, c.held = fades, false
		c.last, c.kept = min(max(mean, a.burner.least[slot]), a.hw.Peak), now.Add(a.sensing()+a.usual.Up+2*lease.Renewal)
	}
	a.burner.active = max(a.burner.active, now.Add(lease.Renewal))
}

// standInLimit returns the limit that too few watts afford the accelerators with no job, once the jobs have all that they want.
// It is 0 unless one of them has just lost its job. If that one's limit fell to the floor until all of its ballast was
// granted, that would put out the least draw that was there for the job's end.
func (a *Agent) standInLimit(now mono.Time, usable site.Watts) site.Watts {
	idle, standsIn := site.Watts(0), false
	for _, c := range a.burner.cards {
		if c.idle {
			idle, standsIn = idle+1, standsIn || now < c.kept
		}
	}
	if !standsIn {
		return 0
	}
	short := a.cost(wanted) - usable
	return max(a.demand.IdleLimit-short/idle-1, 0)
}

// idleLeast returns the least draw that an accelerator with no job should have.
func (a *Agent) idleLeast(now mono.Time, slot int) site.Watts {
	least := max(a.keptLeast(now, slot), a.burner.leftover.of(now, slot, &a.hw))
	if !a.burner.cards[slot].held {
		least = max(least, level.IdleLeast(a.request.Node, &a.offer, &a.hw))
	}
	least = a.highestBallast(least)
	if least <= a.hw.Idle || !a.mayBurn(now) {
		return 0
	}
	return least
}

// keptLeast returns what an accelerator with no job burns in place of one that has ended. A large job's
// stand-in fades, so that the feeder can take it over with no step in the sum.
func (a *Agent) keptLeast(now mono.Time, slot int) site.Watts {
	c := &a.burner.cards[slot]
	over := now.Sub(c.kept)
	if over < 0 || c.held {
		return c.last
	}
	if over >= c.keptFades {
		c.last = 0
		return 0
	}
	step := 2 * leastStep * float64(a.hw.Peak) // or every renewal would cost a write
	return c.last - site.Watts(step*math.Round(float64(c.last)*over.Seconds()/c.keptFades.Seconds()/step))
}

// kept returns level.Demand.Kept and KeptDraw. A small job's stand-in does not count: as a sweep ends, it
// would pass for a draw before it had acted, and the feeder would fill too little.
func (a *Agent) kept(now mono.Time) (count int, draw site.Watts) {
	if now >= a.burner.active && !a.burner.held {
		return 0, 0
	}
	asked := max(level.IdleLeast(a.request.Node, &a.offer, &a.hw), a.hw.Idle)
	for slot, c := range a.burner.cards {
		if c.idle && c.held {
			count, draw = count+1, draw+max(a.idleLeast(now, slot), a.hw.Idle)
		} else if least := a.keptLeast(now, slot); c.idle && c.keptFades > 0 && least > asked {
			count, draw = count+1, draw+least
		}
	}
	return count, draw
}
