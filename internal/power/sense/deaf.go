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

// deafness is what such a card may draw, whatever its limit.
type deafness struct {
	draws float64   // 0 for any other card
	drew  mono.Time // when an offence last came near that
	// heldFor is for how long in all a limit has held it lower since then.
	heldFor time.Duration
}

// followDeafness takes the card's new reading, which came gap after the last. flagsWork says that some card of the node has been seen to be throttled.
func (c *card) followDeafness(now mono.Time, gap time.Duration, flagsWork bool, hw *site.Hardware) {
	d := &c.deaf
	known := d.draws > 0 || c.offendedFor >= longOffence
	switch {
	case known && c.offending && c.watts >= nearDraw*d.draws:
		*d = deafness{draws: max(d.draws, c.watts), drew: now}
	case d.draws == 0:
	case d.heldFor >= heldLong || now.Sub(d.drew) >= deafFor:
		*d = deafness{}
	case c.held(flagsWork, hw):
		d.heldFor += min(gap, reconfirm)
	}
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
