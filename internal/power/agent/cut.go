package agent

import (
	"cmp"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/sense"
	"splay/internal/power/wire"
)

// A lower limit is usually taken to hold once the card has had time to obey it, and a card that ignores it is found out
// by its readings a little later. A lower cap must not be said to be in force in between. So while one waits, the node
// is charged for every card that still reads over its ordered limit, as if that limit were still on its way down:
//
//	0 ms     the limit goes from 700 W to 400 W
//	230 ms   the guard stops charging 700 W, and with no cut waiting the node would hand the watts back
//	330 ms   a sound card reads 400 W, and the node hands them back
//	650 ms   a deaf one has read 700 W for too long, and is charged for that as its excess
//
// A recount ends only once what the nodes hold and overdraw fits its share, and so the cap waits too.
// A card that rests under its new limit shows nothing either way, so it is reported as unseen: see lease/unseen.go.

// oldestWitness is the age of the oldest readings that a cut waits for, since it must be in force within 2 s. NVML's mean is over 1 s.
const oldestWitness = 1200 * time.Millisecond

// unobeyed returns by how much the cards read over their ordered limits, or 0 unless a lower cap is waiting.
func (a *Agent) unobeyed() site.Watts {
	if !a.cutting || a.leased == 0 || a.hw.SensorLag+a.hw.SensorAverage > oldestWitness {
		return 0
	}
	var watts site.Watts
	for slot, limit := range a.order.Limits {
		if a.sensors.readsIdle || !a.burner.cards[slot].idle {
			watts += a.sensors.cards.Over(slot, limit)
		}
	}
	return watts
}

// charged returns the most that the cards are taken to cost above the node's floor.
func (a *Agent) charged() site.Watts {
	if over := a.unobeyed(); over > 0 {
		return max(a.status.Charged, a.ordered()+over)
	}
	return a.status.Charged
}

// failed returns [wire.Request.Failed]. A card that takes no limit keeps the one that it has, even if that is as ordered for now.
func (a *Agent) failed() site.Watts {
	watts := a.status.Stuck
	for slot := range (a.status.Bad &^ a.status.Floored).All {
		watts += a.hw.Cost(max(a.order.Limits[slot]-a.hw.Floor, 0))
	}
	return min(watts, a.status.Charged)
}

// A job computes if it draws nearPart of the most that it ever has, or heldPart of its limit. It may rest
// at nearPart of a low limit, so that counts only once its draw has risen by risenBy.
const nearPart, heldPart, risenBy = 0.8, 0.95, 1.15

// witness follows which cards have been seen to obey their limits since a cut was ordered.
type witness struct {
	waits bool      // as in the latest wire.Reply
	trial uint64    // the latest [lease.Book.Trial]
	cut   mono.Time // when the node heard of the latest of either
	cards []witnessed

	probes, inTurn bool       // as in the latest wire.Reply
	unseen         site.Slots // as of the latest request
	flags          flagRecord
}

const beforeAnyCut mono.Time = -1

// A card that is found to ignore its limit stays unseen for recordedWithin, by when its node's record has the fault.
const recordedWithin = time.Second

type witnessed struct {
	job         site.JobID
	sensorError float64   // as in [site.Hardware]
	most        float64   // that the job has drawn on each of its cards
	least       float64   // since obeyed
	obeyed      mono.Time // when it was last read to compute within its limit
	read        mono.Time // when it was last read while it was taken to be sound
	// worked is for how long it has worked since it last computed, and lately is the most that it drew in that time.
	worked time.Duration
	lately float64
	// cycles counts its returns from a dip since then. steady, unless it is 0, is a draw that it has worked at with no cycles.
	cycles int
	dipped bool
	steady float64
	// top is the latest reading of the job's busiest card, and steadyTop is what that drew when the job was found to be steady.
	top, steadyTop float64
	probeEnds      mono.Time // of the latest probe since it was seen, or 0
	// lowest and highest are the extremes of its readings since the node heard of the latest cut.
	lowest, highest float64
	// overHidden is the least draw that can be told from the lowest reading which ballast has hidden since then, or 0 if it has hidden none.
	// The job drew no more than that reading, so a draw of overHidden shows that it has risen.
	overHidden float64
	// fellOnce says that its draw has since come down to a probe that ballast hid.
	fellOnce bool

	movement
	// covered is the least draw that a test has taken away, or 0: see moved.go.
	covered site.Watts
	// On a task's first card, these are until when a reading may show its limits lowered unevenly, and this card's lowered at all.
	unevenUntil, heldUntil mono.Time
	pacing                 pacing
}

// flagging is what the throttle flags say of a job.
type flagging uint8

const (
	flagsUnknown flagging = iota // none has been seen to work on the node
	flagsClear
	flagsSet
)

// A draw of overFloor times a limit can be told from one at that limit.
const overFloor = 1.07

// A probe that shows nothing ends after probeFor, and the next comes after probesApart.
const probeFor, probesApart = 3 * time.Second, 15 * time.Second

// A job that has enoughCycles is no stalled one.
const enoughCycles = 2

// computes reports whether a reading shows the job at work.
//
// A job may stall at about the limit that a cut then sets, and a deaf card reads just as one does that its limit holds back.
// A job that has drawn more than its limit would be throttled if it worked, so only a flag shows that it does. With no flags, its draw
// must have moved since the cut. One that stays where it was is probed, unless its limit is too near the floor for that.
func (c *witnessed) computes(watts, limit, floor float64, flags flagging) bool {
	if flags == flagsClear && c.most > overFloor*limit {
		return false
	}
	moved := c.overHidden > 0 && watts >= c.overHidden || c.highest >= risenBy*c.lowest
	held := watts >= heldPart*limit && (flags == flagsSet || moved || limit < overFloor*floor)
	return held || watts >= min(nearPart*c.most, max(nearPart*limit, risenBy*c.least))
}

// works takes a reading, and reports whether the job computes. It may never again draw what it once did. So if it has spent
// some seconds in all well above its floor or far above its own rests, the most that it drew in those is what counts from then on.
func (c *witnessed) works(read mono.Time, watts float64, floor site.Watts) bool {
	const longEnough, overRests = 3 * time.Second, 1.5
	if watts >= min(overFloor*float64(floor), max(nearPart*(1-c.sensorError)*float64(floor), overRests*c.least)) {
		c.worked, c.lately = c.worked+read.Sub(c.read), max(c.lately, watts)
	}
	c.read = read
	cycles := c.cycles >= enoughCycles
	if c.worked < longEnough || !cycles && c.lately < overFloor*float64(floor) {
		return false
	}
	c.most, c.steady, c.steadyTop = c.lately, c.lately, max(c.top, c.lately)
	return true
}

// countCycles takes a reading that no limit held down.
func (c *witnessed) countCycles(watts float64) {
	switch top := max(c.lately, c.steady); {
	case watts < nearPart*top:
		c.dipped = true
	case c.dipped && watts >= heldPart*top:
		c.cycles, c.dipped = c.cycles+1, false
	}
}

// take takes a reading, and reports whether the job then tested its limit.
func (c *witnessed) take(read mono.Time, watts float64, floor, limit site.Watts, flags flagging) bool {
	if watts > 0 {
		c.most, c.least = max(c.most, watts), min(c.least, watts)
		c.highest = max(c.highest, watts)
		c.lowest = min(cmp.Or(c.lowest, watts), watts)
	}
	// A stall that ballast has hidden looks like a fall to the probe's limit when that ballast goes, but it sets no flag.
	probed := c.steady != 0 && flags != flagsClear && c.fellTo(max(c.top, watts), float64(limit))
	if probed && flags == flagsUnknown && c.needsSecondFall(max(c.top, watts), float64(floor)) {
		return false
	}
	if !probed && watts < heldPart*float64(limit) {
		c.countCycles(watts)
	}
	if !c.works(read, watts, floor) && !c.computes(watts, float64(limit), float64(floor), flags) && !probed {
		return false
	}
	c.worked, c.lately = 0, 0
	if c.cycles >= enoughCycles || watts >= risenBy*c.steady {
		c.cycles, c.dipped, c.steady = 0, false, 0
	}
	return probed || c.steady == 0
}

// needsSecondFall is for a card with no flags whose draw has come down to a probe's limit. If ballast hid that fall, the job may only
// have stalled at about that draw. The next probe then goes lower still, and a stall would not follow it. Near the floor none can.
func (c *witnessed) needsSecondFall(watts, floor float64) bool {
	if c.overHidden == 0 || c.fellOnce || watts < overFloor*floor {
		return false
	}
	c.fellOnce = true
	c.steady, c.steadyTop, c.probeEnds = watts, watts, 0
	c.worked, c.lately = 0, 0
	return true
}

// fellTo reports whether a steady draw has come down to a limit that is well under it.
func (c *witnessed) fellTo(watts, limit float64) bool {
	return overFloor*limit <= c.steadyTop && watts <= (limit+c.steadyTop)/2 && watts >= heldPart*(1-c.sensorError)*limit
}

// probe returns the limit that would test a card whose job draws steadily, and less than it once did, while an answer waits for
// that card. It returns 0 for any other card. No reading tells such a job from one that has stalled, but a limit under its
// draw shows whether the card obeys. due says that the card is to have that limit now.
func (a *Agent) probe(now mono.Time, t *task, slot int) (limit site.Watts, due bool) {
	w := &a.witness
	if !w.probes || w.unseen&(1<<slot) == 0 {
		return 0, false
	}
	card := &w.cards[slot]
	if card.job != t.Job || card.steady == 0 {
		return 0, false
	}
	if card.probeEnds == 0 || now.Sub(card.probeEnds) >= probesApart {
		card.probeEnds = now.Add(probeFor)
	}
	return max(site.Watts(nearPart*card.steadyTop), a.hw.Floor), now < card.probeEnds
}

// Nodes that probe in turn do so in witnessTurns groups, for witnessTurn each.
const witnessTurns, witnessTurn = 16, 1500 * time.Millisecond

// awaitsTurn reports whether the node must leave the probing to others for now. Each step of a curtailment's ramp is a cut, and
// a budget that the operator has set does not excuse it. If every node probed a stall at each, the draw would dip by a fifth.
// So none probes while the ramp falls, which takes most of the budget, and they then take turns.
func (a *Agent) awaitsTurn(now mono.Time) bool {
	budgeted := a.offer.Deepest > 0
	if !a.witness.inTurn || !budgeted {
		return false
	}
	at := a.clock.Site(now)
	turn := uint64(at) / uint64(witnessTurn)
	return a.curtailing.falls(at) || (turn+uint64(a.request.Node))%witnessTurns != 0
}

// wantProbed lowers the limits of the tasks that are due for a probe.
func (a *Agent) wantProbed(now mono.Time) {
	if !a.witness.probes || a.awaitsTurn(now) {
		return
	}
	for i := range a.tasks {
		t := &a.tasks[i]
		for slot := range t.Slots.All {
			if limit, due := a.probe(now, t, slot); due {
				t.could[essential], t.could[wanted] = min(t.could[essential], limit), min(t.could[wanted], limit)
			}
		}
	}
}

// probeSealed is wantProbed for one card of a sealed node. The node lowers the limit only as far as the card's least draw, which
// stays inside the corridor and is usually enough. It also asks the keeper to take that least draw out of the probe's way.
func (a *Agent) probeSealed(now mono.Time, t *task, slot int, use *corridor.Use) {
	limit, due := a.probe(now, t, slot)
	if limit == 0 || a.leased == 0 {
		return
	}
	least := site.Watts(heldPart * float64(limit) / sense.Distinct(1, &a.hw))
	use.Shows = min(cmp.Or(use.Shows, least), least)
	if due {
		a.seal.node.Probe(slot, limit)
	}
}

// busiest returns the latest reading of a task's busiest card, and whether there is one that ballast cannot explain. A sealed
// node's least draw can hold a stalled job at its limit, and that would pass for a job which the limit holds back.
func (a *Agent) busiest(t *task) (watts float64, shown bool) {
	slots := t.Slots
	if a.sealed() && !t.cards.Throttled { // ballast sets no flag
		for slot := range t.Slots.All {
			if a.hides(slot) || a.onlyTestShows(slot) {
				slots &^= 1 << slot
			}
		}
	}
	return max(a.sensors.cards.Highest(slots), t.watts), slots != 0
}

// flaggedAtLimit reports whether the throttle flags show that its limit holds a task, in the two cases where no probe can.
// On a sealed node a least draw may stop the probe too near the job's draw for a fall to show. And sensors that read a fifth
// low make a job that is held near its floor look like one that rests under it.
func (a *Agent) flaggedAtLimit(t *task, top float64, limit site.Watts) bool {
	held := heldPart * float64(limit)
	readsLow := top < nearPart*float64(limit) && top >= (1-a.hw.SensorError)*held
	return t.cards.Throttled && (a.sealed() && top >= held || readsLow)
}

// hide takes the least draw that can be told from a reading which ballast explains.
func (c *witnessed) hide(over float64) {
	if over > 0 {
		c.overHidden = min(cmp.Or(c.overHidden, over), over)
	}
}

func (c *witnessed) forgetExtremes() {
	c.lowest, c.highest = 0, 0
	c.overHidden = 0
	c.fellOnce = false
	c.movement = movement{}
}

// flagging takes whether a task's cards are flagged as throttled, with the reading of its busiest.
func (w *witness) flagging(t *task, top float64) flagging {
	if top >= heldPart*float64(t.limit) {
		w.flags.note(t.cards.Throttled)
	}
	switch {
	case t.cards.Throttled:
		return flagsSet
	case w.flags.work:
		return flagsClear
	}
	return flagsUnknown
}

func (w *witness) follow(now mono.Time, reply *wire.Reply) {
	if reply.CutWaits && !w.waits || reply.Lease.Trial > w.trial {
		w.cut = now
		for i := range w.cards {
			w.cards[i].forgetExtremes()
		}
	}
	w.waits, w.trial, w.probes = reply.CutWaits, max(w.trial, reply.Lease.Trial), reply.Probes
	w.inTurn = reply.ProbesInTurn
}

// awaited reports whether a card whose job has computed has yet to be seen since a cut, and is not on record as failed instead.
func (c *witnessed) awaited(t *task, cut mono.Time, floor site.Watts) bool {
	return c.obeyed < cut && t.most >= nearPart*float64(floor) && t.read.Sub(c.read) < recordedWithin
}

// hasSeen takes a standing node's latest readings, and reports whether an answer waits for them. Either its
// last unseen card has been seen, or some card has come to read over its limit.
func (a *Agent) hasSeen() bool {
	unseen := a.unseen()
	overLimit := a.excess() > 0 && a.request.Demand.Excess == 0
	return a.witness.probes && a.request.Unseen > 0 && (unseen == 0 || overLimit)
}

// unseen takes the latest readings, and returns [wire.Request.Unseen]. A card whose job has never computed is like an idle one,
// which no wait would test. One that is bad counts as such, and nothing will ever be seen of one whose sensor has failed.
func (a *Agent) unseen() site.Watts {
	w := &a.witness
	w.unseen = 0
	if w.cards == nil {
		w.cards = make([]witnessed, a.hw.Accelerators)
	}
	for i := range a.tasks {
		t := &a.tasks[i]
		if t.ended {
			continue
		}
		top, shown := a.busiest(t)
		uneven := a.followDips(t)
		a.followPacing(t, top, shown)
		flags, moved := w.flagging(t, top), a.moved(t)
		unlimited := t.Protected && t.limit == a.hw.Peak // For as long as that lasts, it has no limit to obey and is not to be probed.
		for slot := range (t.Slots &^ (a.status.Bad | a.sensors.bad&^a.sensors.disobedient)).All {
			card, limit := &w.cards[slot], max(a.order.Limits[slot], a.hw.Floor)
			if card.job != t.Job {
				*card = witnessed{job: t.Job, sensorError: a.hw.SensorError, obeyed: t.read, read: t.read}
				if t.most > 0 { // It ran under the last agent, and a cut may have come since it last computed.
					card.most, card.least, card.obeyed = t.most, t.most, beforeAnyCut
				}
			}
			card.read = cmp.Or(card.read, t.read) // It has not worked before its first reading.
			card.top = top
			obeys := a.sensors.disobedient&(1<<slot) == 0
			tells := obeys && !uneven
			// A card that has ignored a probe is charged only for its job's stall, and its job may resume. So it stays unseen.
			if obeys && uneven || !obeys && card.probeEnds != 0 {
				card.read = t.read
			}
			if tells && !shown {
				card.read = t.read
				card.hide(sense.Distinct(a.sensors.cards.Highest(t.Slots), &a.hw))
			}
			tested := tells && shown && card.take(t.read, top, a.hw.Floor, limit, flags)
			throttled := tells && a.flaggedAtLimit(t, top, limit)
			paced := obeys && moved && card.obeyed < w.cut
			if (tested || throttled || paced) && a.sensors.cards.Over(slot, limit) == 0 {
				card.obeyed, card.least, card.probeEnds = t.read, top, 0
			}
			exempt := unlimited && card.steady != 0
			if !exempt && card.awaited(t, w.cut, a.hw.Floor) {
				w.unseen |= 1 << slot
			}
			a.forgetCovered(t, slot)
		}
		t.most = max(t.most, t.watts)
	}
	return site.Watts(w.unseen.Count()) * a.hw.Cost(a.hw.Peak-a.hw.Floor)
}
