package agent

import (
	"cmp"
	"math/bits"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/sense"
)

// A limit holds back only the slowest card of a gang. The others keep its pace a little under their own limits, and set no flag.
// So most of a working gang's nodes read just as those of one that has stalled at about its limit, or beneath ballast. So do cards
// that have no flags. What tells the two apart is that a stalled job's draw never moves. Such a task counts as seen once
//
//	its own draw has been near its limit since the cut, and has also been far lower.
//
// The job's next exchange would show that, but may be many seconds away, and on a sealed site ballast fills it. There the node
// tests the task, inside the range that the keeper gives it. It watches the first card, and slows the job by the last:
//
//	0.0 s  the cards have limits of 1,000 W and least draws of 980 W, and read 980 W. The node asks for 720 W on those two
//	0.6 s  no reading can show the old ballast now, and the first reads 960 W. The node lowers the limit of the last to 720 W
//	0.9 s  the first keeps that pace, and reads 720 W. So the task is seen, and both get their settings back
//
// A job that rests reads 720 W at 0.6 s, and is seen as it resumes. One that has stalled at 960 W keeps no pace, and is not seen.
// To lower the watched card's own limit would show only that this one card obeys, which is enough only if the task has no other.
// One slowed rank slows the whole gang, so most ranks only watch, unless that has shown them nothing.
//
// A giant nearly always has some rank that a fault has left at its floor, and then no other rank comes near its limit. So a test that
// has shown no such draw goes on down, until work at the floor would show. No limit can test a card there. As in cut.go the
// job's cycles stand in for that: the task is seen once its draw has gone from work to rest and back, or the other way round.

const (
	// pacedPart is the least part of its limit that a gang's faster card is taken to draw.
	pacedPart = 0.85
	// A task that ballast does not hide is left to the other rules of cut.go for testAfter, which is usually enough.
	testAfter = 300 * time.Millisecond
	// A card has the lower least draw for testFor, and then leaves that room in the corridor to other nodes for testsApart.
	testFor, testsApart = 12 * time.Second, time.Second
	// A test goes under the floor if the card has had its lower least draw for deepenAfter, and has shown no draw near its limit.
	deepenAfter = 900 * time.Millisecond
	// floorPart is the least part of the floor that a card is taken to draw at the pace of one which is held there.
	floorPart = 0.85
	// One rank in slowingRanks slows its job from the start of a test.
	slowingRanks = 64
	// flagsLinger is for how long a card may still count as throttled once its readings no longer are.
	flagsLinger = 700 * time.Millisecond
	// dipFor is the longest that a test lowers a limit. It does so once in each testFor.
	dipFor = time.Second
)

// movement is what a task's first card has read since the node heard of the latest cut.
type movement struct {
	// high is the highest reading of work near the card's limit, since any of the task's cards last read over its own.
	// low is the lowest reading of all. The job drew no more than that, whatever ballast did.
	high, low float64
	// earlier is the highest reading of work while a limit was on its way down. It shows no obedience, so only a fall from it to the limit counts.
	earlier float64
	// began is when the latest test did, and lowered is when that lowered the limit. Each is 0 until then.
	began, lowered mono.Time
	// uncovered is when the card had the least draw that the test first asked for, or 0.
	uncovered mono.Time
	turns     turns
}

// turns counts how often a draw has gone from work to rest, or from rest to work.
type turns struct {
	count int
	// top is the highest reading of work since the last rise, and bottom the lowest of any kind since the last fall.
	top, bottom float64
	// rose says that the last turn was a rise, and fell that it was a fall.
	rose, fell bool
}

// take takes a reading. works says that it may be of work, and that ballast cannot explain it. A turn is by a factor of move or more.
func (t *turns) take(watts float64, works bool, move float64) {
	switch {
	case works && !t.rose && t.bottom > 0 && watts >= move*t.bottom:
		*t = turns{count: t.count + 1, rose: true}
	case !t.fell && t.top >= move*watts:
		*t = turns{count: t.count + 1, fell: true}
	}
	t.bottom = min(cmp.Or(t.bottom, watts), watts)
	if works {
		t.top = max(t.top, watts)
	}
}

// clearMove returns the factor between two readings that noise cannot explain, even in a stall of minutes.
func clearMove(hw *site.Hardware) float64 { return max(risenBy, 1+9*hw.SensorNoise) }

func (t *task) firstSlot() int { return bits.TrailingZeros64(uint64(t.Slots)) }

func (t *task) lastSlot() int { return bits.Len64(uint64(t.Slots)) - 1 }

// lacksFlags reports whether a task may work at its limit with no throttle flag on this node.
func (w *witness) lacksFlags(t *task) bool { return t.Nodes > 1 || w.flags.missing() }

// hides reports whether ballast can explain a card's latest reading.
func (a *Agent) hides(slot int) bool {
	return a.sensors.cards.Watts(slot) < sense.Distinct(a.burner.shown[slot], &a.hw)
}

// untestedLimit returns a card's ordered limit, as it would be if no test lowered it.
func (a *Agent) untestedLimit(slot int) site.Watts {
	limit := max(a.order.Limits[slot], a.hw.Floor)
	if a.seal.node == nil {
		return limit
	}
	return max(limit, a.seal.node.Unprobed(slot))
}

// onlyTestShows reports whether ballast would explain a card's latest reading but for a test. The rules of cut.go must not heed that
// reading. They would take the first draw that a test uncovers for the most that the job ever wants, though it may have stalled.
func (a *Agent) onlyTestShows(slot int) bool {
	card := &a.witness.cards[slot]
	covered := min(card.covered, a.untestedLimit(slot))
	return card.steady == 0 && a.sensors.cards.Watts(slot) < sense.Distinct(float64(covered), &a.hw)
}

// forgetCovered ends a card's test for the rules of cut.go, once it has its least draw again or no answer has waited for a while.
func (a *Agent) forgetCovered(t *task, slot int) {
	w := &a.witness
	card := &w.cards[slot]
	if a.burner.least[slot] >= card.covered || !w.waits && !w.probes && t.read.Sub(card.obeyed) > testFor {
		card.covered = 0
	}
}

// pacing follows whether this node's cards were throttled when their job last worked. They would then be again under a lower limit.
// So a move with no flag, as from a checkpoint to a busy wait, is no sign of work there, unless the node's own test has made it.
type pacing struct {
	sets bool
	// doubt grows while the job works with no flag, and more slowly while ballast hides whether it does. sets ends at pacingEnds.
	doubt time.Duration
	read  mono.Time
}

const pacingEnds, hiddenDoubt = 500 * time.Millisecond, 20

// followPacing takes the reading of a task's busiest card, and whether ballast cannot explain that.
func (a *Agent) followPacing(t *task, top float64, shown bool) {
	card := &a.witness.cards[t.firstSlot()]
	p := &card.pacing
	elapsed := min(t.read.Sub(p.read), pacingEnds/2)
	p.read = t.read
	switch {
	case t.cards.Throttled:
		p.sets, p.doubt = true, 0
	case !shown:
		p.doubt += elapsed / hiddenDoubt
	case top >= heldPart*card.most, card.obeyed >= a.witness.cut && top >= pacedPart*float64(t.limit):
		p.doubt += elapsed
	}
	p.sets = p.sets && p.doubt < pacingEnds
}

// moved takes the latest readings of a task, and reports whether they show a job at work which no flag would.
func (a *Agent) moved(t *task) bool {
	slot := t.firstSlot()
	card, watts := &a.witness.cards[slot], a.sensors.cards.Highest(1<<slot)
	if card.job != t.Job || watts == 0 || !a.witness.lacksFlags(t) || t.read < card.heldUntil {
		return false
	}
	m, move := &card.movement, clearMove(&a.hw)
	m.low = min(cmp.Or(m.low, watts), watts)
	works := !a.hides(slot) && watts >= nearPart*float64(a.untestedLimit(slot)) && watts >= sense.Distinct(float64(t.rest), &a.hw)
	if m.uncovered != 0 {
		m.turns.take(watts, !a.hides(slot) && watts >= floorPart*float64(a.hw.Floor), move)
	}
	switch {
	case a.sensors.excess > 0:
		m.high, m.earlier, m.turns = 0, 0, turns{}
	case a.readsOver(t):
		m.high, m.turns = 0, turns{}
		if works {
			m.earlier = max(m.earlier, watts)
		}
	case m.turns.count >= 2:
		return true
	case card.pacing.sets:
		if works {
			m.high = max(m.high, watts)
		}
		return m.lowered != 0 && t.read.Sub(m.lowered) < dipFor && m.high >= move*watts
	case works:
		m.high = max(m.high, watts)
		return m.high >= move*m.low || m.earlier >= move*watts
	}
	return m.high >= move*m.low
}

// readsOver reports whether any of a task's cards reads over its limit.
func (a *Agent) readsOver(t *task) bool {
	for slot := range t.Slots.All {
		if a.sensors.cards.Over(slot, a.untestedLimit(slot)) > 0 {
			return true
		}
	}
	return false
}

// testsCard reports whether a sealed node is to test a task's first card now. Each step of a curtailment's ramp is
// a cut, and a test at each would slow the jobs and take the ramp's room. So a curtailment's tests wait for its ramp to end.
func (a *Agent) testsCard(now mono.Time, t *task) bool {
	w, slot := &a.witness, t.firstSlot()
	if w.unseen&t.Slots == 0 || w.cards[slot].job != t.Job || !w.lacksFlags(t) || a.leased == 0 {
		return false
	}
	standingWaits := w.probes && !w.inTurn
	if !w.waits && !w.probes || !standingWaits && a.curtailing.falls(a.clock.Site(now)) {
		return false
	}
	m := &w.cards[slot].movement
	if m.began == 0 && !a.hides(slot) && now.Sub(w.cut) < testAfter {
		return false
	}
	if m.began == 0 || now.Sub(m.began) >= testFor+testsApart {
		m.began, m.lowered, m.uncovered = now, 0, 0
	}
	return now.Sub(m.began) < testFor
}

// testSealed asks the keeper for the least draws of a test, and lowers the last card's limit once the job's own draw shows on the first.
// A card that peeks for a hang, or has its turn to be shown, keeps that: the keeper lets those down in steps, as room comes.
func (a *Agent) testSealed(now mono.Time, t *task, uses []corridor.Use) {
	first, last := t.firstSlot(), t.lastSlot()
	if uses[first].Peeks || t.shows(now, a.clock.Site(now), &a.hw) != 0 || !a.testsCard(now, t) {
		return
	}
	ask := func(slot int, least site.Watts) {
		uses[slot].Shows, uses[slot].Tests = min(cmp.Or(uses[slot].Shows, least), least), true
		a.witness.cards[slot].covered = max(a.witness.cards[slot].covered, a.burner.least[slot])
	}
	card, move := &a.witness.cards[first], clearMove(&a.hw)
	limit := min(a.untestedLimit(first), site.Watts(cmp.Or(card.high/pacedPart, float64(a.hw.Peak))))
	grain := max(a.hw.Peak/200, 1)
	least := max(site.Watts(pacedPart*float64(limit)/move)/grain*grain, 1)
	ask(first, least)
	if card.uncovered == 0 && a.burner.least[first] <= least {
		card.uncovered = now
	}
	waited := card.uncovered != 0 && now.Sub(card.uncovered) >= deepenAfter
	if waited && card.high == 0 && t.Nodes > 1 {
		ask(first, site.Watts(floorPart*float64(a.hw.Floor)/move))
	}

	slows := t.Rank%slowingRanks == 0 || waited && card.high > 0 || first == last
	if !slows || t.Protected && t.limit == a.hw.Peak {
		return
	}
	ask(last, least)
	// One lowered limit holds the whole gang down. A node that lowered its own meanwhile would see nothing, and would prolong that.
	dip := max(least, a.burner.least[first], a.burner.least[last], a.hw.Floor)
	atWork := card.high > 0 && !a.hides(first) && a.sensors.cards.Watts(first) >= move*float64(dip)
	if card.lowered == 0 && a.witness.probes && atWork {
		card.lowered = now
	}
	if card.lowered != 0 && now.Sub(card.lowered) < dipFor {
		a.seal.node.Probe(last, dip)
	}
}

// followDips notes which of a task's limits a test or a probe holds down, and reports whether a reading or a flag may show some
// of them lower than others. A card that then follows its limit, or is throttled, says nothing of the rest.
func (a *Agent) followDips(t *task) (uneven bool) {
	first := t.firstSlot()
	card := &a.witness.cards[first]
	if t.Slots.Count() == 1 || !a.sealed() {
		return false
	}
	shallowest, deepest := 0.0, 1.0
	for slot := range t.Slots.All {
		part := float64(max(a.order.Limits[slot], a.hw.Floor)) / float64(a.untestedLimit(slot))
		shallowest, deepest = max(shallowest, part), min(deepest, part)
	}
	shows := t.read.Add(a.hw.Actuation + a.hw.SensorLag + a.hw.SensorAverage + flagsLinger)
	if overFloor*deepest < shallowest {
		card.unevenUntil = shows
	}
	if max(a.order.Limits[first], a.hw.Floor) < a.untestedLimit(first) {
		card.heldUntil = shows
	}
	return t.read < card.unevenUntil
}
