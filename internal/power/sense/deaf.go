package sense

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A card that ignores its limit passes it only while its job computes. If it were charged only then, its watts would be lent
// at every rest, and be drawn twice as the job resumed. So a card that has offended for long is charged its highest draw through the rests too:
//
//	0 s    its limit is 1,000 W, and it draws 2,000 W whenever its job computes
//	1 s    its offences add up to longOffence, and it counts at 2,000 W from then on
//	30 s   its job stalls, and it still counts at 2,000 W
//	90 s   the card has been mended, and is held at 1,000 W
//	91 s   it counts at its limit again

// deafness is what such a card may draw, whatever its limit. Only its readings end that, since a job may rest for any length of time.
type deafness struct {
	draws float64 // 0 for any other card
	// Since an offence last came near that, a limit has held it lower for heldFor in all, and it has passed for sound for blamelessFor.
	heldFor, blamelessFor time.Duration
}

// followDeafness takes the card's new reading, which came gap after the last. flagsWork says that some card of the node has been seen to be throttled.
func (c *card) followDeafness(gap time.Duration, flagsWork bool, hw *site.Hardware) {
	d := &c.deaf
	known := d.draws > 0 || c.offendedFor >= longOffence
	switch {
	case known && c.offending && c.watts >= nearDraw*d.draws:
		*d = deafness{draws: max(d.draws, c.watts)}
	case d.draws == 0:
	case d.heldFor >= heldLong || d.blamelessFor >= deafFor:
		*d = deafness{}
	case c.held(flagsWork, hw):
		d.heldFor += min(gap, reconfirm)
	case c.blameless(flagsWork):
		d.blamelessFor += min(gap, mostRepeat)
	}
}

// blameless reports whether the card is within its limit, and its job may be at work. It draws about the most that it ever has,
// or it has no flags and reads at a limit near the floor. Nothing else would ever free a mended card that is kept there.
func (c *card) blameless(flagsWork bool) bool {
	atLimit := c.watts >= nearDraw*float64(c.limit)
	return !c.offending && (c.watts >= nearDraw*c.deaf.draws || atLimit && !flagsWork)
}

// held reports whether a limit, ordered or not, keeps the card from drawing more. With no flags only the
// ordered one can be known to, and not near the floor, where a job may rest.
func (c *card) held(flagsWork bool, hw *site.Hardware) bool {
	atLimit := c.watts >= nearDraw*float64(c.limit)
	if flagsWork {
		return atLimit && c.throttled()
	}
	return atLimit && !c.offending && nearDraw*float64(c.limit) > float64(hw.Floor)
}

// Latent returns what the deaf cards may draw beyond both their limits and the Excess, as soon as their jobs resume.
func (n *Node) Latent(limits []site.Watts) (watts site.Watts) {
	for slot := range n.Disobedient.All {
		c := &n.cards[slot]
		most := min(site.Watts(c.deaf.draws), n.hw.Cost(n.hw.Peak))
		watts += max(most-n.hw.Cost(limits[slot])-c.excess, 0)
	}
	return watts
}

// Deaf returns the cards that count at their highest draws.
func (n *Node) Deaf() (slots site.Slots) {
	for slot := range n.Disobedient.All {
		if n.cards[slot].deaf.draws > 0 {
			slots |= 1 << slot
		}
	}
	return slots
}

// FlagsWork reports whether some card has been seen to be throttled.
func (n *Node) FlagsWork() bool { return n.flagged }

// RecallOverdraw takes what [Node.Unbound] returned for a card under an earlier agent.
func (n *Node) RecallOverdraw(slot int, unbound site.Watts) {
	n.cards[slot].most = float64(n.hw.Cost(n.hw.Floor) + unbound)
}

// RecallDeaf has a card count at the draw that has been recalled for it, as if this Node had found it deaf.
func (n *Node) RecallDeaf(now mono.Time, slot int, flagsWork bool) {
	c := &n.cards[slot]
	c.deaf = deafness{draws: c.most}
	n.flagged = n.flagged || flagsWork
	n.blame(now, slot)
}
