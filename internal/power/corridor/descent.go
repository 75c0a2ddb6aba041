package corridor

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// Two kinds of node must come down with no keeper to lead them. Each does so by the [Descent] of its latest grant.
//
// The guard of a dead agent puts out the ballast of the accelerators that have no job. One of those draws just its least draw,
// so the width that the ledger still counts for it is unused. It may therefore fall by that width in each window, whatever the others do,
// and by a little more, which the keepers leave free beside silent nodes. Without that, one of no width would never fall.
//
// A node that finds a restored cluster must be at its floor before it may join that. It closes its range by raising each least draw
// to its limit, waits a window for the old ranges to pass, and then lowers both together. So the nodes need not begin at one time.

const (
	// descentUse is the part of each bound that a descent takes. The accelerators' overshoot may take the rest.
	descentUse = 0.5
	// descentStep is how often it writes the accelerators.
	descentStep = 250 * time.Millisecond
	// fadeUse is the part of a silent node's part of each bound that is left free for it.
	fadeUse = 0.02
)

// FadeAfter is the least time for which a dead agent's accelerator keeps its ballast with no job. It outlasts a restart.
const FadeAfter = time.Minute

// Descent is a node's part of the bounds that its feeder could pass. It is zero if there are none.
type Descent struct {
	// Window is the longest of theirs, and Watts is what keeps them all if the draw falls evenly by so much in that time.
	Window time.Duration `wire:"1"`
	Watts  site.Watts    `wire:"2"`
}

// planDescents sets each member's.
func (k *Keeper) planDescents() {
	var span, floors site.Watts
	for _, m := range k.members {
		span, floors = span+anything(m.Hardware).times(m.Hardware.Accelerators).Most, floors+m.Hardware.NodeFloor()
	}
	var longest time.Duration
	slope := float64(span) // in watts a second
	for _, w := range k.ledger.windows {
		if w.own < span {
			longest, slope = max(longest, memory(w.Window)), min(slope, float64(w.own)/memory(w.Window).Seconds())
		}
	}
	for _, m := range k.members {
		m.descent = Descent{longest, part(slope*longest.Seconds()/float64(floors), m.Hardware.NodeFloor())}
	}
}

// fadingPart returns the part of each bound that is left free for the nodes whose ballast may be going out.
func (k *Keeper) fadingPart(now mono.Time) float64 {
	var fading, floors site.Watts
	for _, m := range k.members {
		floors += m.Hardware.NodeFloor()
		if m.steady || m.pooled || m.counted.Least > 0 && now.Sub(m.heard) > max(FadeAfter-k.ledger.keep, silence) {
			fading += m.Hardware.NodeFloor()
		}
	}
	return fadeUse * float64(fading) / float64(max(floors, 1))
}

// Fade returns by how much the ballast may fall in some window with no agent, beside the accelerators' widths, which it appends.
func (n *Node) Fade(widths []site.Watts) (window time.Duration, spare site.Watts, _ []site.Watts) {
	for i := range n.cards {
		c := &n.cards[i]
		widths = append(widths, c.granted.span(c.firm, n.hw).Width())
	}
	if n.descent.Window == 0 {
		return 0, n.hw.NodePeak(), widths
	}
	return n.descent.Window, max(part(fadeUse, n.descent.Watts), 1), widths
}

// descending is a node's way to its floor. from is nil unless it is on that.
type descending struct {
	from  []site.Watts
	falls mono.Time
}

// Descend sets the node on its way to its floor, until it next takes a grant. It reports whether the node is
// to go in steps at all, and whether it has yet to be granted its floor.
func (n *Node) Descend(now mono.Time) (paced, above bool) {
	if n.descent.Window == 0 || !n.Ordered() {
		return false, false
	}
	if d := &n.descending; d.from == nil {
		d.falls = now.Add(n.descent.Window)
		for i := range n.cards {
			c := &n.cards[i]
			d.from = append(d.from, c.least)
			if c.granted.Open {
				d.from[i] = min(c.written.Limit, c.granted.Limit)
			}
		}
	}
	return true, slices.ContainsFunc(n.cards, func(c card) bool { return c.granted.Limit > n.hw.Floor })
}

// Resume sets a Node that has just taken an Inheritance on its way to its floor. Its Window must not be 0.
func (n *Node) Resume(now mono.Time, widths []site.Watts) {
	n.descending = descending{falls: now.Add(n.descent.Window)}
	for i := range n.cards {
		granted := n.cards[i].granted
		// The range is closed at its top, which is the least draw itself if the accelerator had no job.
		top := max(granted.Least, n.hw.Idle) + widths[i]
		n.descending.from = append(n.descending.from, min(top, granted.Limit))
	}
}

// descend grants the accelerators their settings on that way.
func (n *Node) descend(now mono.Time) {
	d := &n.descending
	for i, from := range d.from {
		windows := max(now.Sub(d.falls), 0).Truncate(descentStep).Seconds() / n.descent.Window.Seconds()
		fallen := part(descentUse*windows/float64(len(n.cards)), max(n.descent.Watts, 1))
		granted := &n.cards[i].granted
		granted.Limit = max(from-fallen, n.hw.Floor)
		granted.Least = min(granted.Limit, from)
	}
}
