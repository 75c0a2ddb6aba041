package agent

import (
	"cmp"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// The limits that a task could get, from the least to the most.
const (
	floor     = iota
	kept      // what it has: more is on its way for a task that is being raised
	essential // what it needs, leaving out what is only lent to it
	wanted    // what the offer says
	tiers
)

// split divides what the node holds among its tasks, and tells the guard.
func (a *Agent) split(now mono.Time, held site.Watts, expiry mono.Time) {
	if a.sealed() {
		a.splitSealed(now, max(held, 0), expiry)
		return
	}
	hw := &a.hw
	for i := range a.tasks {
		t := &a.tasks[i]
		t.could[essential], t.could[wanted] = a.demand.Claims[i].Limits(&a.offer, hw)
		// What is learnt of a job moves its limit by less than a step, which is not worth a write.
		// But a limit that stayed under the job's need would hide that the need is too low, unless it is near the peak.
		off, need := t.could[wanted]-t.limit, a.demand.Claims[i].Need
		hides := off > 0 && t.could[wanted] == need && need < hw.Afford(site.Watts(clip*float64(hw.Peak)))
		if !hides && float64(max(off, -off)) < 0.8*float64(a.offer.Step)*float64(hw.Peak) && t.could[wanted] > hw.Floor && t.could[wanted] < hw.Peak {
			t.could[essential], t.could[wanted] = min(t.could[essential], t.limit), t.limit
		}
	}
	if a.standing.on {
		a.wantAllocation()
	}
	a.keepLeftover(now)
	a.wantCurtailed()
	a.wantProbed(now)
	a.followHeld(now)
	wasIdle, idle := a.demand.IdleLimit, site.Watts(0)
	for slot := 0; (a.offer.Least > 0 || a.burner.held || wasIdle > 0 || now < a.burner.active) && slot < hw.Accelerators; slot++ {
		if a.burner.cards[slot].idle {
			idle = max(idle, a.idleLeast(now, slot))
		}
	}
	a.demand.IdleLimit = idle
	budget := max(a.demand.Cover.Limits(held, hw.NodeFloor()), 0)
	if usable := max(budget-a.excess(), 0); a.cost(wanted) > usable {
		// Ballast on idle accelerators waits for watts that no job is using.
		a.demand.IdleLimit = max(min(idle, a.idleLimit), a.standInLimit(now, usable))
		if a.cost(floor) > usable {
			a.demand.IdleLimit = 0
			a.demand.IdleLimit = min(idle, a.heldLimit(usable))
		}
		a.ration(now, usable)
	}
	changed := a.idleLimit != a.demand.IdleLimit
	if changed {
		a.idleLimit = a.demand.IdleLimit
		a.floorIdle()
	}
	a.orderedCost = a.cost(wanted)
	if a.demand.IdleLimit = idle; changed {
		a.chargeAgain(now)
	}

	for i := range a.tasks {
		changed = a.limit(now, i) || changed
	}
	changed = a.burn(now) || changed
	if changed || budget > a.order.Budget && a.orderedCost+a.falling(now)+a.status.Stuck > a.order.Budget || a.orderIsOld(budget, expiry) {
		a.sendOrder(now, budget, expiry)
	}
}

// orderIsOld reports whether the guard needs another order although no limit has changed.
func (a *Agent) orderIsOld(budget site.Watts, expiry mono.Time) bool {
	renewed := expiry != a.order.Expiry
	if expiry > a.entitlement.Until { // It is a standing order, whose expiry moves with the clock.
		renewed = expiry.Sub(a.order.Expiry) >= lease.Renewal/2 || budget < a.order.Budget
	}
	return renewed || a.order.Fallback.Allocation != a.holder.Allocation() || a.order.Fallback.From != a.entitlement.From
}

// sendOrder sends the guard the limits as they stand, unless the node has neither a lease nor an allocation.
func (a *Agent) sendOrder(now mono.Time, budget site.Watts, expiry mono.Time) {
	if expiry <= now {
		return
	}
	a.order.Seq++
	a.order.Budget, a.order.Expiry = budget, expiry
	a.order.Fallback = a.holder.Fallback(now, a.plannedCover().Grant(a.orderedCost, a.hw.NodeFloor(), 0)+a.excess())
	a.orderStanding(now)
	a.unheeded = cmp.Or(a.unheeded, now)
	a.ports.Order(&a.order)
}

// limit puts a task's wanted limit in the order, and reports whether that is a change.
func (a *Agent) limit(now mono.Time, i int) bool {
	t, hw := &a.tasks[i], &a.hw
	next, onPurpose := t.could[wanted], a.demand.Claims[i].Ceiling != 0 || t.resumes != 0
	if t.ended || next == t.limit && onPurpose == t.onPurpose && !t.respread {
		return false
	}
	if now >= t.settles {
		t.higher = 0
	}
	acts := a.usual.Up
	if next < t.limit {
		t.higher, t.settles, acts = max(t.higher, t.limit), now.Add(hw.Actuation), a.usual.Down
		t.lowered(t.limit)
	}
	// The sensors time a write from the first large change that they have yet to hear of.
	if off := next - t.limit; t.written <= t.read && max(off, -off) > t.limit/50 {
		t.written, t.next = now, min(t.next, now.Add(max(a.usual.Down, soonestReading)))
	}
	t.limit, t.tried, t.onPurpose, t.respread = next, max(t.tried, next), onPurpose, false
	a.noteLimit(now.Add(acts), t)
	for slot := range t.Slots.All {
		a.order.Limits[slot] = min(hw.Floor+site.Watts(float64(next-hw.Floor)*float64(t.spread[slot])), hw.Peak)
	}
	return true
}

// ration lowers the wanted limits to fit usable, and sees to it that the node
// asks again soon if a job is left short.
func (a *Agent) ration(now mono.Time, usable site.Watts) {
	for i := range a.tasks {
		could := &a.tasks[i].could
		could[kept] = min(a.tasks[i].limit, could[wanted])
		could[essential] = max(could[kept], could[essential])
	}
	a.protect(usable)
	tier := essential
	for a.cost(tier) > usable {
		tier--
	}
	if tier < essential && a.retry == mono.Never && a.retries < maxRetries && a.leased != 0 {
		a.retry = now.Add(max(2*a.holder.RoundTrip(), 15*time.Millisecond))
	}
	least := a.cost(tier)
	part := float64(max(usable-least-site.Watts(1+len(a.tasks)), 0)) / float64(max(a.cost(tier+1)-least, 1))
	// A limit moves by a whole step or not at all, and waits for the answer to its first
	// request, so that a trickle of watts is not a stream of writes.
	step := max(site.Watts(float64(a.offer.Step)*float64(a.hw.Peak)), 1)
	for i := range a.tasks {
		t := &a.tasks[i]
		next := t.could[tier] + site.Watts(min(part, 1)*float64(t.could[tier+1]-t.could[tier]))
		if next < t.limit {
			next = max(min(next, t.limit-step), a.hw.Floor)
		} else if next < t.limit+step || tier < essential && (a.asked != 0 || a.holder.Next() <= now) && a.retries == 0 {
			next = t.limit
		}
		t.could[wanted], t.could[floor] = min(max(next, t.could[floor]), t.could[wanted]), 0
	}
}

// cost returns the watts above the floor that a tier of limits costs.
func (a *Agent) cost(tier int) site.Watts {
	return a.demand.Cost(&a.hw, func(i int) site.Watts { return max(a.tasks[i].could[tier], a.hw.Floor) })
}

// ordered returns the watts above the floor that the latest order costs.
func (a *Agent) ordered() site.Watts { return a.orderedCost }

// excess returns the watts that no order can free: those of accelerators that draw over their limits or will again, or are stuck at higher ones.
func (a *Agent) excess() site.Watts {
	return a.sensors.excess + a.sensors.cards.Latent(a.order.Limits) + a.status.Stuck
}

// falling returns the watts that are tied up in limits on their way down to the ordered ones.
func (a *Agent) falling(now mono.Time) site.Watts {
	tied := a.status.Charged - a.status.Stuck
	if a.status.Seq != a.order.Seq {
		tied = a.demand.Cost(&a.hw, func(i int) site.Watts {
			if t := &a.tasks[i]; now < t.settles {
				return max(t.limit, t.higher)
			}
			return a.tasks[i].limit
		})
	}
	return max(tied-a.ordered(), a.unobeyed()-a.excess(), 0)
}

// handBack returns what the guard's answer to the latest order shows to be
// free, and reports whether that is worth a request at once.
func (a *Agent) handBack(now mono.Time) bool {
	held, _ := a.holder.Held(now)
	limits := max(a.status.Charged-a.status.Stuck, a.ordered())
	// The node keeps what it was given toward a raise that it could not make yet.
	if a.retry != mono.Never || a.cost(essential) > limits {
		limits = max(limits, a.cost(essential))
	}
	free := held - a.holder.Needs(a.plannedCover().Grant(limits, a.hw.NodeFloor(), a.offer.Spare)+a.excess())
	// Watts sent to an allocator that has stopped answering are frozen with it.
	// The node's own jobs can use them in the meantime.
	unanswered := a.asked != 0 && now.Sub(a.asked) > 2*a.holder.RoundTrip()+10*time.Millisecond
	if free <= 0 || unanswered {
		return false
	}
	a.spend(now)
	returned := a.holder.Return(free)
	if returned == 0 && (a.holder.Taken() > 0 || free > held) {
		return false
	}
	a.hold(now)
	a.order.Budget = min(a.order.Budget, max(a.demand.Cover.Limits(held-returned, a.hw.NodeFloor()), 0))
	if float64(free) < worthHurrying*float64(a.hw.NodePeak()) || a.offer.Spare > 0 || a.status.Absent {
		return false
	}
	a.holder.Hurry()
	return true
}

// floorIdle orders the floor, or what their ballast needs, for the accelerators that no task has.
func (a *Agent) floorIdle() {
	var used site.Slots
	for i := range a.tasks {
		if !a.tasks[i].ended {
			used |= a.tasks[i].Slots
		}
	}
	for slot := range a.order.Limits {
		if a.burner.cards[slot].idle = used&(1<<slot) == 0; used&(1<<slot) == 0 {
			a.order.Limits[slot] = max(a.hw.Floor, a.idleLimit)
		}
	}
}
