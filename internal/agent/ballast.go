package agent

import (
	"math/bits"

	"splay/internal/lease"
	"splay/internal/level"
	"splay/internal/mono"
	"splay/internal/site"
)

// restrain gives a job that is too large to rest or end within the operator's swing
// budget a least draw of its own, and claims that as what it rests at.
func (a *Agent) restrain(now mono.Time, t *task, claim *level.Claim, draw float64) {
	// Ballast that was taken for the job's own draw would teach it a higher rest, and then get none.
	if now < a.burner.active && t.naturalRest > 0 {
		claim.RestDraw = min(claim.RestDraw, t.naturalRest)
	}
	t.naturalRest = claim.RestDraw
	least := site.Watts(0)
	if deepest := a.offer.Deepest; deepest > 0 && a.hw.Burns() {
		least = site.Watts(draw) - deepest/site.Watts(t.Size)
	}
	if least <= a.hw.Idle {
		t.ownLeast = 0
		return
	}
	if off := least - t.ownLeast; float64(max(off, -off)) > ownLeastStep*float64(a.hw.Peak) {
		t.ownLeast = least
	}
	claim.RestDraw = max(claim.RestDraw, t.ownLeast)
	claim.Rest = min(max(claim.Rest, claim.LimitFor(t.ownLeast, &a.hw)), claim.Need)
}

// beyondClaims returns the part of the node's ballast that its claims do not rest at already.
func (a *Agent) beyondClaims(ballast site.Watts) site.Watts {
	for i := 0; ballast > 0 && i < len(a.tasks); i++ {
		t, burnt := &a.tasks[i], 0.0
		for slot := range t.Slots.All {
			burnt += a.burner.cards[slot].watts
		}
		ballast -= min(site.Watts(burnt), site.Watts(t.Slots.Count())*max(t.ownLeast-t.naturalRest, 0))
	}
	return max(ballast, 0)
}

// burn sets every accelerator's least draw, and reports whether any has changed.
func (a *Agent) burn(now mono.Time) (changed bool) {
	b := a.burner
	wanted := a.offer.Least > 0 || now < b.active
	for i := range a.tasks {
		wanted = wanted || a.tasks[i].standing > 0 || a.tasks[i].ownLeast > 0
	}
	if !wanted || !a.hw.Burns() {
		return false
	}
	for i := range a.tasks {
		changed = !a.tasks[i].ended && a.burnIn(now, &a.tasks[i], &a.demand.Claims[i]) || changed
	}
	for slot := range b.cards {
		if b.cards[slot].idle {
			changed = b.set(now, slot, min(a.idleLeast(now, slot), a.order.Limits[slot]), mask{witness: -1}) || changed
		}
	}
	a.order.Least = b.least
	return changed
}

// burnIn sets the least draws of a task's accelerators.
func (a *Agent) burnIn(now mono.Time, t *task, claim *level.Claim) (changed bool) {
	least := claim.Least(&a.offer, &a.hw)
	// A job that is paused may be drawing less than in its exchanges.
	if float64(least) <= (1+leastBurn)*float64(t.naturalRest) && !claim.Paused {
		least = 0
	}
	least = max(least, t.ownLeast, t.standing)
	m, gap := mask{witness: -1, rest: float64(t.naturalRest)}, claim.Gap(&a.hw)
	if n := site.Watts(claim.Accelerators); n >= level.WitnessFrom {
		m.witness, gap = bits.TrailingZeros64(uint64(t.Slots)), 0
		least += max(least-t.naturalRest, 0) / (n - 1) // the others make up for it
	}
	for slot := range t.Slots.All {
		// A card bounds its least draw by its limit. Only the gap has to be kept for it.
		own := min(least, a.hw.Peak)
		if slot == m.witness {
			own = 0
		} else if gap > 0 {
			m.computing = float64(a.order.Limits[slot])
			if claim.Swing > 0 { // otherwise its compute phase may not have been seen yet
				m.computing = min(m.computing, float64(t.highest))
			}
			own = min(own, site.Watts(m.computing*(1-gap)))
		}
		changed = a.burner.set(now, slot, own, m) || changed
		a.burner.cards[slot].kept = now.Add(a.answerTime() + 3*lease.Renewal)
	}
	return changed
}

// idleLeast returns the least draw that an accelerator with no job should have.
func (a *Agent) idleLeast(now mono.Time, slot int) site.Watts {
	least := level.IdleLeast(a.request.Node, &a.offer, &a.hw)
	if now < a.burner.cards[slot].kept && a.offer.Deepest > 0 {
		least = max(least, a.burner.least[slot])
	}
	if least <= a.hw.Idle {
		return 0
	}
	return least
}
