package plant

import (
	"math"
	"math/rand/v2"
	"time"

	"splay/internal/lab/scenario"
)

// nodeMeter is a node's meter of its whole draw, as a BMC has one. It divides time into
// windows on a phase of its own, and shows each window's mean, in whole watts, from lag after its end.
type nodeMeter struct {
	every, lag time.Duration
	gain       float64 // the fixed factor by which it is wrong

	// joules are what the node had drawn by the ends of the latest windows, the last of which ended at end.
	joules []float64
	end    time.Duration

	broken func() float64 // nil while it is sound
	// It shows frozenW for as long as any of freezes is in force.
	freezes int
	frozenW float64
}

// newNodeMeter returns the meter of a node that has always drawn watts.
func newNodeMeter(spec *scenario.NodeMeter, watts float64, random *rand.Rand) *nodeMeter {
	m := &nodeMeter{every: scenario.Millis(spec.EveryMS), lag: scenario.Millis(spec.LagMS), gain: factor(spec.Error, random)}
	m.end = -time.Duration(random.Float64() * float64(m.every))
	for back := m.lag.Truncate(m.every) + 2*m.every; back >= 0; back -= m.every {
		m.joules = append(m.joules, watts*(m.end-back).Seconds())
	}
	return m
}

// closeWindows records the windows that have ended by an instant, until which the node's draw does not change.
func (n *Node) closeWindows(until time.Duration) {
	for m := n.nodeMeter; m.end+m.every <= until; {
		m.end += m.every
		m.joules = append(m.joules[1:], n.joulesAt(m.end))
	}
}

// ReadMeter returns what the node's own meter shows, or NaN if it has none.
func (n *Node) ReadMeter() float64 {
	m := n.nodeMeter
	if m == nil {
		return math.NaN()
	}
	if m.freezes > 0 {
		return m.frozenW
	}
	if m.broken != nil {
		return m.broken()
	}
	shown := n.now() - m.lag
	n.closeWindows(shown)
	last := len(m.joules) - 1
	if m.end > shown {
		last -= int((m.end - shown + m.every - 1) / m.every)
	}
	return math.Round(m.gain * (m.joules[last] - m.joules[last-1]) / m.every.Seconds())
}

// FreezeMeter begins or ends a time in which the node's own meter shows what it did at first. Such times may overlap.
func (n *Node) FreezeMeter(on bool) {
	m := n.nodeMeter
	m.frozenW = n.ReadMeter()
	if on {
		m.freezes++
	} else {
		m.freezes--
	}
}

// SetBadMeter breaks the node's own meter, if it has one, in a way that is drawn at random, or mends it.
func (n *Node) SetBadMeter(bad bool) {
	m := n.nodeMeter
	if m == nil {
		return
	}
	m.broken = nil
	if !bad {
		return
	}
	constant := func(watts float64) func() float64 { return func() float64 { return watts } }
	frozen := constant(n.ReadMeter())
	random := func() float64 { return 2 * n.random.Float64() * float64(n.model.NodePeak()) }
	ways := []func() float64{frozen, frozen, random, constant(0), constant(math.NaN()), constant(math.MaxUint32)}
	m.broken = ways[n.random.IntN(len(ways))]
}
