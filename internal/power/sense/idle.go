package sense

import (
	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// Idle reads some cards that have no task, and returns the most that they can be drawing. A card that is
// not believed counts at limit. So does one whose sensor has no noise, which could be frozen unseen.
func (n *Node) Idle(now mono.Time, sensors device.Sensors, slots site.Slots, limit float64) (watts float64) {
	for slot := range slots.All {
		c := &n.cards[slot]
		c.screen(now, sensors.Read(slot).Watts, now.Sub(c.taken) < mostRepeat, n.hw)
		if c.taken = now; c.believed() && n.hw.SensorNoise > 0 {
			watts += min(c.watts*(1+3*n.hw.SensorNoise)/(1-n.hw.SensorError), limit)
		} else {
			watts += limit
		}
	}
	return watts
}

// ReadIdle reads a card that has no task, and holds it to its limit as [Task.Read] would. A sensor that
// is not believed does not make the card bad, since an idle one may well repeat itself.
func (n *Node) ReadIdle(now mono.Time, sensors device.Sensors, slot int, limit site.Watts) (watts float64, believed bool) {
	c := &n.cards[slot]
	c.follow(now, limit, n.grace())
	c.screen(now, sensors.Read(slot).Watts, now.Sub(c.taken) < mostRepeat, n.hw)
	c.taken = now
	// Others screen the card too, so a change is found by its date.
	if c.believed() && c.changed > c.judged {
		n.judge(now, c)
	}
	n.blame(now, slot)
	return c.watts, c.believed()
}

// Blank reports whether a card has stopped giving readings. One that only repeats itself has not.
func (n *Node) Blank(slot int) bool { return n.cards[slot].blank && !n.cards[slot].believed() }
