package agent

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// This file is the agent of a sealed site. There the corridor sets every limit and least draw, and says when a task may start.

// seal is what the agent keeps for the corridor.
type seal struct {
	node *corridor.Node // nil unless the site is sealed
	// adopts and soft are as in Config.
	adopts, soft bool
	// restarted says that the guard may still have the last agent's order, which stands until the corridor's first.
	restarted bool
	// unsure says that the guard has the last agent's order, and that no server has yet said whether the site is sealed.
	unsure bool
	// inherited says that the least draws came from a sealed agent before this one, and have not been released.
	inherited bool
	// legacy is what the last agent's guard has kept, and resumed says that the node descends from that with no server's word.
	legacy  guard.Legacy
	resumed bool
	equal   site.Watts // as in the latest grant
	shed    bool       // likewise
	eases   bool       // likewise
	// easesUnder is as in the latest grant, or is the whole allocation while the node waits for a grant.
	easesUnder site.Watts
	// waiting are the assigned tasks that have not been started, because their accelerators are not open yet.
	waiting []wire.Task
	// unsent says that the guard has yet to be told of the latest settings.
	unsent    bool
	flags     flagRecord
	allowance allowance
	relief    relief
	leased    mono.Time // when the node last had a lease
	called    mono.Time // when Descend first was, or 0
}

// sealed reports whether the corridor, and not the leveller's offer, sets the limits.
func (a *Agent) sealed() bool {
	return a.seal.unsure || a.seal.node != nil && (a.seal.restarted || a.seal.node.Ordered())
}

// takeGrant takes the corridor's part of the newest reply of the node's server.
func (a *Agent) takeGrant(now mono.Time, reply *wire.Reply) {
	s, grant := &a.seal, reply.Corridor
	restarted := s.unsure || a.entitlement.Expiry == 0
	s.unsure, s.eases = false, grant != nil && grant.Eases
	s.easesUnder = 0
	if grant != nil {
		s.easesUnder = grant.EasesUnder
	}
	switch {
	case grant == nil:
	case grant.Ticket != 0 && now >= reply.Lease.Sent.Add(reply.Lease.For): // another server may keep the corridor by now
	case grant.Release:
		if a.order.Sealed || s.inherited {
			a.burner.fade(now, grant.Fade)
		}
		s.node, s.inherited, a.order.Sealed = nil, false, false
		a.order.Unaided = nil
		for i := range a.tasks {
			a.tasks[i].respread = true
		}
	case s.node == nil:
		a.joinCorridor(now)
		s.restarted = restarted
		fallthrough
	default:
		s.node.Take(now, grant)
		s.equal, s.shed = grant.Equal, grant.Shed
		s.relief.allowed = grant.Surges
		s.restarted = s.restarted && !grant.Shed // the last agent's limits may be over the new allocation
	}
	a.takeAllowance(reply)
	if reply.NoBallast {
		a.burner.leftover = leftover{}
	}
}

// joinCorridor makes the node's side of the corridor.
//
// A node that was sealed under the last agent goes on from the settings that its guard has kept. Only a keeper's order or a curtailment
// may move them, and no keeper may answer for a long time. An agent that has already ordered other settings has nothing to go on from.
func (a *Agent) joinCorridor(now mono.Time) {
	s := &a.seal
	s.node = corridor.NewNode(&a.hw)
	if !s.inherited {
		return
	}
	s.node.Forgotten(now)
	if kept := s.legacy.Inheritance(now, &a.hw); kept != nil && a.order.Expiry == 0 {
		s.node.Inherit(kept)
	}
}

// mayStart reports whether work may run for a task that has not run under this agent.
func (a *Agent) mayStart(task wire.Task) bool {
	if a.vacancy.hasFloor && !a.seal.unsure && (a.seal.node == nil || a.seal.node.Open(task.Slots)) {
		return true
	}
	// To hold back a task that an earlier agent was given would end it.
	given := task.Since <= a.since && (a.given == nil || a.given(task.Job, task.Attempt))
	return a.seal.adopts || given || a.runs != nil && a.runs(task.Job, task.Attempt)
}

// admitted returns the assigned tasks, less those that must wait for the corridor. A task that is to stop
// does not wait, because Ports.Run must report its end. It never starts: see task.withdrawn.
func (a *Agent) admitted() (tasks []wire.Task) {
	a.seal.waiting = nil
	for _, assigned := range a.pulls.sift(a.assigned.Tasks) {
		runs := slices.ContainsFunc(a.tasks, func(t task) bool { return t.Job == assigned.Job && t.Attempt == assigned.Attempt })
		if runs || assigned.Stop || a.mayStart(assigned) {
			tasks = append(tasks, assigned)
		} else {
			a.seal.waiting = append(a.seal.waiting, assigned)
		}
	}
	return tasks
}

// startDue reports whether a task that has waited may now be started.
func (a *Agent) startDue() bool {
	return slices.ContainsFunc(a.seal.waiting, a.mayStart) || a.pulls.due()
}

// noteUses tells the corridor what runs on each accelerator, and what waits for it.
func (a *Agent) noteUses(now mono.Time) {
	var uses [site.MaxAccelerators]corridor.Use
	var running site.Slots
	for slot := range a.assigned.Vacated.All {
		uses[slot].Protected = true
	}
	for _, waiting := range a.seal.waiting {
		for slot := range waiting.Slots.All {
			uses[slot] = corridor.Use{Job: waiting.Job, Need: waiting.Highest(&a.hw)}
		}
	}
	for i := range a.tasks {
		if t := &a.tasks[i]; !t.ended && !t.withdrawn {
			use := t.use(now, &a.hw, &a.seal.flags)
			use.Need = max(use.Need, t.leastNeed(&a.hw))
			use.Protected = t.Protected
			if t.PowerLevel != 0 {
				use.Need = t.Highest(&a.hw)
			}
			use.Shows = t.shows(now, a.clock.Site(now), &a.hw)
			peek := t.peekLeast(&a.hw)
			for slot := range t.Slots.All {
				uses[slot] = use
				if peek != 0 {
					uses[slot].Shows = min(cmp.Or(use.Shows, peek), peek)
					uses[slot].Peeks = true
					peek = 0
				}
				a.probeSealed(now, t, slot, &uses[slot])
			}
			a.testSealed(now, t, uses[:])
			running |= t.Slots
		}
	}
	for slot := range a.hw.Accelerators {
		a.seal.node.Use(slot, uses[slot], a.seal.adopts || running&(1<<slot) != 0)
	}
}

// splitSealed stands for split. It gives the accelerators the corridor's settings, as far as the node's watts go.
func (a *Agent) splitSealed(now mono.Time, held site.Watts, expiry mono.Time) {
	s, hw := &a.seal, &a.hw
	if s.unsure {
		return
	}
	a.noteUses(now)
	if !s.node.Ordered() || a.awaitsFloor(now) {
		return
	}
	a.demand.IdleLimit = 0
	cover := a.relieve(now, a.demand.Cover)

	limits := a.limitsFor
	firm := limits(a.allocation()-a.excess()) / site.Watts(hw.Accelerators)
	usable := held
	if s.shed {
		usable = min(held, a.allocation()+a.holder.Retained())
	}
	if a.leased != 0 {
		s.leased = now
	} else if s.equal != 0 && now.Sub(s.leased) > changeOver {
		s.node.Forgo()
	}
	s.node.Allotted(limits(a.allocation() + a.holder.Retained()))
	curtailed := a.curtailedLimits()
	firm = min(firm, curtailed/site.Watts(hw.Accelerators))
	s.node.EaseUnder(min(limits(min(s.easesUnder, a.holder.Allocation())-a.excess()), curtailed) / site.Watts(hw.Accelerators))
	s.unsent = s.node.Step(now, min(limits(cover.Limits(usable, hw.NodeFloor())-a.excess()), curtailed), firm, a.lost(now)) || s.unsent
	// The limits rest on the allocation as it was, so the order must not tell the guard of a lower one.
	defer a.retain()
	a.demand.Cover = a.aid(expiry, usable, curtailed)
	if cover.Ratio > 0 { // The store then gives nothing.
		a.demand.Cover = cover
	}
	a.holder.Charged(a.grantFor(a.status.Charged, 0))
	budget := a.demand.Cover.Limits(held, hw.NodeFloor())

	a.burner.leftover = leftover{}
	var sum site.Watts
	for slot := range hw.Accelerators {
		sum += s.node.Aided(slot).Limit
	}
	a.orderedCost = a.aboveFloor(sum)
	highest := hw.Floor
	for i := range a.tasks {
		a.follow(now, i)
		highest = max(highest, a.tasks[i].limit)
	}
	// The tasks' forecasts go by the offer, and the leveller starts from it if the site goes back to feedback.
	has := float32(highest) / float32(hw.Peak)
	a.offer = level.Offer{Level: has, Wide: has, Rest: has, Mean: has, Static: has, Line: has}
	for slot := range hw.Accelerators {
		setting := a.asWritten(slot, s.node.Aided(slot))
		a.order.Limits[slot] = setting.Limit
		a.burner.set(now, slot, setting.Least, hw)
	}
	a.order.Least, a.order.Sealed = a.burner.least, true
	if s.unsent {
		a.chargeAgain(now)
	}
	fade := &a.order.Fade
	fade.Window, fade.Spare, fade.Widths = s.node.Fade(fade.Widths[:0])
	if expiry > now && (s.unsent || budget > a.order.Budget || a.orderIsOld(budget, expiry)) {
		s.unsent = false
		a.sendOrder(now, budget, expiry)
	}
}

// awaitsFloor reports whether an idle node has been ordered ballast, and would lack its floor if it heard nothing more.
// A new agent's does until any pledge of the last one's has ended. Its accelerators count as unsettled meanwhile.
func (a *Agent) awaitsFloor(now mono.Time) bool {
	if a.hw.Gap() == 0 || a.holder.HasFloor(now) || len(a.tasks) > 0 && !a.idlesOnLentFloor(now) {
		return false
	}
	for slot := range a.hw.Accelerators {
		if a.seal.node.Standing(slot).Least > 0 {
			return true
		}
	}
	return false
}

// follow tells a task's model of its rhythm, and its sensors, of the limit that the corridor has given it.
func (a *Agent) follow(now mono.Time, i int) {
	t := &a.tasks[i]
	if t.ended {
		return
	}
	limit := a.hw.Peak
	for slot := range t.Slots.All {
		limit = min(limit, a.seal.node.Aided(slot).Limit)
	}
	t.could = [tiers]site.Watts{wanted: limit}
	t.computingDraw = float64(min(limit, a.demand.Claims[i].Need))
	a.limit(now, i)
}

// keepLeftover keeps the limits up to the least draws that a corridor has left behind, whatever a new leveller offers.
// It uses only the node's allocation, so no cut waits for it.
func (a *Agent) keepLeftover(now mono.Time) {
	for i := 0; a.burner.leftover.least != nil && i < len(a.tasks); i++ {
		t := &a.tasks[i]
		firm := a.hw.Floor + a.hw.Afford(a.holder.Allocation())/site.Watts(a.hw.Accelerators)
		for slot := range t.Slots.All {
			left := min(a.burner.leftover.of(now, slot, &a.hw), firm)
			t.could[essential], t.could[wanted] = max(t.could[essential], left), max(t.could[wanted], left)
		}
	}
}

// lost returns the accelerators that may not have what was ordered.
func (a *Agent) lost(now mono.Time) site.Slots {
	if a.floored && !a.fellBackInRange() || a.status.Absent || a.unheeded != 0 && now.Sub(a.unheeded) >= unguardedAfter {
		return ^site.Slots(0)
	}
	return a.status.Bad | a.sensors.disobedient
}

// noteWritten passes the guard's status on to the corridor.
func (a *Agent) noteWritten(now mono.Time) {
	if stale := a.status.Stale; stale != nil && stale.Seq != a.order.Heeded && a.seal.node != nil {
		a.seal.node.Kept(stale.Least)
		a.order.Heeded, a.seal.unsent = stale.Seq, true
	}
	if s := &a.seal; a.order.Sealed && !s.unsent && a.status.Seq == a.order.Seq {
		s.node.Written(now, a.status.Unwritten)
	}
}

// sealReport returns the corridor's part of a request, which is nil unless the site is sealed.
func (a *Agent) sealReport(now mono.Time) *corridor.Report {
	s := &a.seal
	if s.node == nil {
		return nil
	}
	if !s.node.Ordered() {
		a.noteUses(now)
		s.node.Has(a.order.Limits, a.burner.least, a.hw.Afford(a.hw.NodeFloor()-a.hw.Base+a.allocation())/site.Watts(a.hw.Accelerators))
	}
	report := s.node.Report(now)
	report.Relief = s.relief.watts
	report.Adopts, report.Soft = s.adopts, s.soft || !a.hw.Ballast
	return report
}

const (
	// A job's need and its lowest draw are those of the last appetiteSteps × appetiteStep.
	appetiteStep  = 5 * time.Second
	appetiteSteps = 6
	// newFor is how long a job is taken to need its peak.
	newFor = 2 * time.Second
	// A draw of heldBack times the limit says only that the job needs more, and it is tried with triedWith times as much.
	// Any other needs headroom times itself.
	heldBack, triedWith, headroom = 0.95, 1.15, 1.08
	// freeBelow is the part of a job's lowest reading that a least draw may be, and burn nothing.
	freeBelow = 0.92
)

// appetite is what a task's readings say of the range that it uses, with no model of its rhythm.
type appetite struct {
	steps        [appetiteSteps]corridor.Range // of the lowest reading and the highest need in each, the latest first
	first, began mono.Time                     // of the first step and of the latest
	taken        mono.Time
	// shown is when the job was last seen to use its limit, and hidden when it was last taken to be hidden: see hidden.go.
	shown, hidden mono.Time
}

// use takes the task's latest reading, and returns what the corridor's proposer is told of it.
func (t *task) use(now mono.Time, hw *site.Hardware, flags *flagRecord) corridor.Use {
	ap := &t.appetite
	if ap.first == 0 {
		ap.first = now
	}
	if t.read > ap.taken {
		ap.taken = t.read
		own, reading := t.cards.Watts/(1-hw.SensorError), site.Watts(t.drawn()/float64(t.Slots.Count()))
		need := site.Watts(headroom * own)
		atLimit, held := float64(reading) >= heldBack*float64(t.limit), own >= heldBack*float64(t.limit)
		if held || t.cards.Throttled && atLimit { // ballast sets no flag
			need = site.Watts(triedWith * float64(t.limit))
		}
		if atLimit {
			flags.note(t.cards.Throttled)
		}
		if float64(need) >= heldBack*float64(t.limit) {
			ap.shown = now
		} else if atLimit && flags.missing() && (ap.shown == 0 || now.Sub(ap.shown) > hiddenAfter) {
			ap.hidden, need = now, max(need, ap.remembered(t.limit))
		}
		if now.Sub(ap.began) >= appetiteStep || ap.began == 0 {
			copy(ap.steps[1:], ap.steps[:])
			ap.steps[0], ap.began = corridor.Range{Least: reading}, now
		}
		ap.steps[0] = corridor.Range{Least: min(ap.steps[0].Least, reading), Most: max(ap.steps[0].Most, need)}
	}
	if t.blind() || now.Sub(ap.first) < newFor {
		return corridor.Use{Job: t.Job, Need: 2 * hw.Peak}
	}
	seen := ap.steps[0]
	for _, step := range ap.steps {
		seen = corridor.Range{Least: min(seen.Least, step.Least), Most: max(seen.Most, step.Most)}
	}
	// Rounding keeps the readings' noise from costing writes.
	grain := max(hw.Peak/50, 1)
	return corridor.Use{Job: t.Job, Need: (seen.Most/grain + 1) * grain, Low: site.Watts(freeBelow*float64(seen.Least)) / grain * grain}
}

// allocation returns the watts above its floor on which the node's least draws may rest.
func (a *Agent) allocation() site.Watts {
	return max(a.holder.Allocation()-a.holder.Retained(), a.seal.equal)
}

// receiveLease is [lease.Holder.Receive], but keeps the watts that the least draws rest on. retain must follow.
//
// Any server may state a lower allocation, and a node that returns hears first of the room that was made for its own silence.
// Only the node's own server sends a grant, which says whether anything waits for those watts. So they stay until the next grant.
func (a *Agent) receiveLease(now mono.Time, from site.ControllerID, grant *lease.Grant) (newest bool) {
	a.holder.Retain(a.resting())
	retained := a.holder.Retained()
	newest = a.holder.Receive(now, from, grant)
	if a.holder.Retained() > retained {
		a.seal.easesUnder = a.holder.Allocation()
	}
	return newest
}

// retain keeps the allocation up to the least draws that count, as far as the latest grant has said that nothing waits for those watts.
func (a *Agent) retain() {
	watts := a.resting()
	if !a.seal.eases {
		watts = min(watts, a.seal.easesUnder)
	}
	a.holder.Retain(watts)
}

// resting returns the watts above the floor that the least draws rest on. Before the node has joined the corridor, those are the last agent's.
func (a *Agent) resting() site.Watts {
	switch s := &a.seal; {
	case s.node != nil:
		return a.aboveFloor(s.node.Resting())
	case s.inherited:
		var limits site.Watts
		for _, least := range a.burner.least {
			limits += max(least, a.hw.Floor)
		}
		return a.aboveFloor(limits)
	}
	return 0
}

// aboveFloor returns what a sum of all the limits costs above the node's floor.
func (a *Agent) aboveFloor(limits site.Watts) site.Watts {
	return a.hw.Base + a.hw.Cost(limits) - a.hw.NodeFloor()
}

// Descend takes a sealed node to its floor within the site's limits, as it must after a restore. It is to be called
// until the node has arrived. If that was paced, the guard keeps the least draws for the next agent, on an allocation of one watt that raises no limit.
func (a *Agent) Descend(now mono.Time) (paced, arrived bool) {
	const token = 1
	if a.seal.unsure {
		a.resumeCorridor(now)
	}
	if a.seal.node == nil || a.holder.Allocation() == 0 {
		return false, true
	}
	a.seal.called = cmp.Or(a.seal.called, now)
	if a.leased != 0 { // One that goes on being renewed is of a cluster that should have been stopped, and whose watts count twice.
		return false, now.Sub(a.seal.called) > lease.LongestPledge
	}
	paced, above := a.seal.node.Descend(now)
	if paced && !above {
		a.holder.KeepOnly(token)
	}
	return paced, !paced || a.status.Absent || a.status.Seq == a.order.Seq && a.order.Fallback.Allocation <= token
}

// resumeCorridor lets an agent descend that has started since its cluster stopped. No server will give it a grant, so it takes
// the settings and the pace from the last agent's guard. It takes up that agent's tasks too, so that they can be stopped.
func (a *Agent) resumeCorridor(now mono.Time) {
	s, legacy := &a.seal, &a.seal.legacy
	if legacy.Fade.Window == 0 || legacy.Inheritance(now, &a.hw) == nil {
		return
	}
	a.joinCorridor(now)
	s.node.Resume(now, legacy.Fade.Widths)
	s.unsure = false
	s.resumed = true
	if a.curtailing.inherited.Version != 0 {
		a.takeUpInherited(now)
	}
	a.step(now)
}
