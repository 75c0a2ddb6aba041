// Package sense turns a node's raw readings into what can be believed of them.
// It screens each card's sensor, pools the cards of a task into one sample, and
// learns how the cards behave. It decides nothing about power.
package sense

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// Node is what has been learned of one node's cards.
type Node struct {
	// Bad are the cards whose readings cannot be believed.
	Bad site.Slots
	// Disobedient are those that are slower to act, or draw further over their
	// limits, than the configured bounds allow.
	Disobedient site.Slots
	// Overdrawing are those of them that are over their limits now, or have been for long in all.
	Overdrawing site.Slots
	// Excess is what the cards draw beyond what their limits cover.
	Excess site.Watts

	hw       *site.Hardware
	cards    []card
	refresh  refresh
	flag     flagErrors
	flagged  bool   // some card has been throttled
	up, down median // from an order until a sample shows it
}

// NewNode returns a Node that believes what the operator has configured.
func NewNode(hw *site.Hardware) *Node {
	n := &Node{hw: hw, cards: make([]card, hw.Accelerators), flag: newFlagErrors()}
	for i := range n.cards {
		n.cards[i].repeats, n.cards[i].obedience = firstRepeat, unwatched(hw)
	}
	n.up.add(hw.Actuation + hw.SensorLag)
	n.down.add(hw.Actuation + hw.SensorLag)
	return n
}

// judge holds a card's new reading to its limit, and charges it for any excess.
func (n *Node) judge(now mono.Time, c *card) {
	n.Excess -= c.excess
	c.judge(now, c.watts, n.hw)
	n.Excess += c.excess
	c.judged = now
}

// blame brings a card's place in Disobedient and Overdrawing up to date.
func (n *Node) blame(now mono.Time, slot int) {
	c, bit := &n.cards[slot], site.Slots(1)<<slot
	n.Disobedient &^= bit
	n.Overdrawing &^= bit
	if c.deaf.draws == 0 && !c.disobedient(now) {
		return
	}
	n.Disobedient |= bit
	if c.offending || c.offendedFor >= habitual {
		n.Overdrawing |= bit
	}
}

// Release stops charging and blaming all but the kept cards. Those others have gained or lost a task.
func (n *Node) Release(kept site.Slots) {
	for i := range n.cards {
		if c := &n.cards[i]; kept&(1<<i) == 0 {
			n.Excess -= c.excess
			c.obedience = unwatched(n.hw)
		}
	}
	n.Disobedient &= kept
	n.Overdrawing &= kept
}

// Excuse takes the cards whose limits somebody else has changed. What they draw until
// the ordered limit shows again is charged, but is no fault of theirs.
func (n *Node) Excuse(now mono.Time, slots site.Slots) {
	for slot := range slots.All {
		n.cards[slot].record = record{excused: now.Add(n.grace())}
	}
}

// Unbound returns what some cards may cost above their floors whatever their limits: the
// most that each has drawn while it was over its limit, since its task or its rest began.
func (n *Node) Unbound(slots site.Slots) (watts site.Watts) {
	for slot := range slots.All {
		c := &n.cards[slot]
		most := min(site.Watts(max(c.most, c.deaf.draws)), n.hw.Cost(n.hw.Peak))
		watts += max(most-n.hw.Cost(n.hw.Floor), 0)
	}
	return watts
}

// Over returns by how much a card's latest reading passes what a limit covers, or 0 if bias and noise explain that.
func (n *Node) Over(slot int, limit site.Watts) site.Watts {
	c, covered := &n.cards[slot], n.hw.Cost(limit)
	if !c.believed() || !exceeds(c.watts, float64(covered), n.hw) {
		return 0
	}
	return min(site.Watts(c.watts), n.hw.Cost(n.hw.Peak)) - covered
}

// Highest returns the highest of some cards' latest readings that are believed, or 0.
func (n *Node) Highest(slots site.Slots) (watts float64) {
	for slot := range slots.All {
		if c := &n.cards[slot]; c.believed() {
			watts = max(watts, c.watts)
		}
	}
	return watts
}

// grace is for how long a reading may still show a limit that was replaced.
func (n *Node) grace() time.Duration {
	return n.hw.Actuation + n.hw.SensorLag + n.hw.SensorAverage + n.Refresh() + lateReading
}

// Changed returns the last time by which the reading of every one of some cards had changed.
func (n *Node) Changed(slots site.Slots) mono.Time {
	oldest := mono.Never
	for slot := range slots.All {
		oldest = min(oldest, n.cards[slot].changed)
	}
	return oldest
}

// Lag is the age of a reading when its sensor is refreshed. Only the sum of the
// lag and a write's delay can be seen, so the configured lag stands unless a
// lower limit has been showing sooner than that.
func (n *Node) Lag() time.Duration { return min(n.hw.SensorLag, n.down.value) }

// Delays returns the usual times from ordering a task's limit until it acts. A
// higher limit acts when the last card has it, and a lower one when the first does.
func (n *Node) Delays() (up, down time.Duration) {
	return max(n.up.value-n.Lag(), 0), n.down.value - n.Lag()
}

// Refresh is the time for which a sensor holds its reading; 0 if it is too short to see.
func (n *Node) Refresh() time.Duration { return n.refresh.period }

// FlagErrors returns the chances that a true throttle flag reads false, and that
// a false one reads true.
func (n *Node) FlagErrors() (missed, spurious float64) {
	return n.flag.missed.rate(), n.flag.spurious.rate()
}

// refresh measures how often readings change when they are polled faster than that.
type refresh struct {
	polls, changes, seconds float64
	period                  time.Duration
}

func (r *refresh) add(gap time.Duration, polls, changes int) {
	const fade = 1 - 1.0/256
	if gap > closePoll {
		return
	}
	r.polls = r.polls*fade + float64(polls)
	r.changes = r.changes*fade + float64(changes)
	r.seconds = r.seconds*fade + float64(polls)*gap.Seconds()
	if r.period = 0; r.changes > 0 && r.changes <= 0.95*r.polls {
		r.period = min(time.Duration(r.seconds/r.changes*float64(time.Second)), mostRepeat)
	}
}
