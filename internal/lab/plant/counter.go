package plant

import (
	"time"

	"splay/internal/base/device"
)

// counters are the cards' own counts of their energy, which go on when their sensors break. Only cards whose sensors have no noise
// are given them. An agent cannot tell such a sensor from a frozen one without, and on any other they would cost a large run time.
type counters struct {
	node *Node
	// Each card had drawn joules by since, and has drawn watts from then on.
	joules, watts []float64
	since         time.Duration
}

// Counters returns the cards' counters, or nil if they have none.
func (n *Node) Counters() device.Counters {
	if n.model.SensorNoise != 0 {
		return nil
	}
	if n.counters == nil {
		n.counters = &counters{node: n, joules: make([]float64, len(n.cards)), watts: make([]float64, len(n.cards))}
	}
	return n.counters
}

// take takes what each card draws from an instant on.
func (c *counters) take(now time.Duration, watts []float64) {
	for i := range c.joules {
		c.joules[i] = c.joulesAt(i, now)
	}
	c.since = now
	copy(c.watts, watts)
}

func (c *counters) joulesAt(card int, at time.Duration) float64 {
	return c.joules[card] + c.watts[card]*(at-c.since).Seconds()
}

// Millijoules implements [device.Counters].
func (c *counters) Millijoules(accelerator int) int64 {
	return int64(1000 * c.joulesAt(accelerator, c.node.now()))
}
