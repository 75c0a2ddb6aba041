package sense

import (
	"math"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// usualGain is the part by which a card's sensor is taken to read too high, at the most.
const usualGain = 0.04

// Ballast says how a task's readings may be raised by least draws.
type Ballast struct {
	// Least is, by slot, the highest least draw that a reading may show. It is nil if there is none.
	Least []float64
	// Likely has, by slot, the least draws that a reading is likely to show while they are changing, and none otherwise.
	Likely [][]Likely
	// Rest and Computing are what one of the task's cards draws in each phase.
	Rest, Computing float64
	// Awaiting says that the least draws stand in for a start that is not yet overdue.
	Awaiting bool
	// Working says that the reading is of a time before the compute phase can have ended, so that a low one is a dip.
	Working bool
	// Sealed says that a corridor sets the least draws, so the witness burns as much as the other cards and may show nothing.
	// A task's cards compute together, but a limit holds back only the one that needs the most watts. So all of the
	// readings are likely the job's own while any card is throttled, or while together they are over their least draws.
	Sealed bool
}

// Likely is a least draw that a reading is likely to show, if it was taken no sooner than From.
type Likely struct {
	Watts float64
	From  mono.Time
}

// Under reports whether a card has just given a new reading that is too low for a least draw of watts to be in force.
func (n *Node) Under(now mono.Time, slot int, watts float64) bool {
	c := &n.cards[slot]
	return c.taken == now && Distinct(c.watts, n.hw) < watts
}

// Watts returns a card's latest believable reading, ballast included.
func (n *Node) Watts(slot int) float64 { return n.cards[slot].watts }

// Distinct returns the lowest reading that a least draw of watts cannot explain.
func Distinct(watts float64, hw *site.Hardware) float64 {
	return watts * (1 + usualGain + 3*hw.SensorNoise)
}

// own returns what the job itself draws on a card that has been screened, and whether the
// reading tells anything of that. The task's first card is its witness, and burns least.
// What that was found to draw is in witness, which is 0 until then.
func (b *Ballast) own(slot int, c *card, witness float64, hw *site.Hardware) (watts float64, tells bool) {
	if b.Least == nil || c.watts >= Distinct(b.Least[slot], hw) {
		return c.watts, true
	}
	hidden := b.Computing < Distinct(b.Least[slot], hw)
	switch {
	case witness > 0:
		return min(c.watts, witness), false
	case c.watts < Distinct(b.Rest, hw), hidden && c.throttled(): // ballast sets no flag
		return c.watts, true
	}
	return b.Rest, true
}

// likelyOwn returns the best guess at what the job itself draws on a card under a limit, given
// that it draws at least own. A rhythm must learn nothing from ballast, so [Ballast.own] doubts every reading under
// a least draw that may still show. For a quick job that is much of each compute phase, which is too much doubt for
// a status or a bill. Ballast holds a card at its least draw, so a reading that is near no likely one is the job's.
func (b *Ballast) likelyOwn(slot int, c *card, own, limit float64, hw *site.Hardware) float64 {
	watts := c.watts
	if b.Working {
		return watts
	}
	if own >= watts || b.Likely == nil || len(b.Likely[slot]) == 0 {
		return min(own, watts)
	}
	margin := usualGain + hw.SensorNoise
	for _, least := range b.Likely[slot] {
		if c.taken >= least.From && watts > min(least.Watts, limit)*(1-margin) && watts < least.Watts*(1+margin) {
			return own
		}
	}
	return watts
}

// overLeasts reports whether the task's cards together read more than their least draws and the job's rest explain.
// The errors of several sensors partly cancel, so this shows work that no single reading does.
func (t *Task) overLeasts(n *Node, b *Ballast) bool {
	var drawn, explained, believed float64
	for i := range t.members {
		slot := t.members[i].slot
		if c := &n.cards[slot]; c.believed() {
			drawn += c.watts
			explained += max(b.Least[slot], b.Rest)
			believed++
		}
	}
	margin := max(usualGain, (Distinct(1, n.hw)-1)/math.Sqrt(max(believed, 1)))
	return drawn > explained*(1+margin)
}

// opened is the draw at which a job has been seen at work while its start is awaited, or 0. A compute phase can open with a dip
// that draws what its stand-in does. The job is no less at work once the stand-in has reached a card, and hides that:
//
//	1,000 W and 1,000 W  two cards rest. Least draws of 1,630 and 1,790 W are on their way
//	1,580 W and 1,620 W  the second is near no least draw, so the job has begun
//	1,620 W and 1,810 W  both are near theirs, and only 190 W is ballast
type opened float64

// follow takes a card's reading and the part of it that is likely the job's own by itself, and returns that part.
func (o *opened) follow(b *Ballast, watts, own float64, changed bool, hw *site.Hardware) float64 {
	if !b.Awaiting || changed && Distinct(watts, hw) < float64(*o) {
		*o = 0
	}
	if b.Awaiting && changed && own == watts && watts > Distinct(b.Rest, hw) {
		*o = opened(watts)
	}
	return max(own, min(watts, float64(*o)))
}
